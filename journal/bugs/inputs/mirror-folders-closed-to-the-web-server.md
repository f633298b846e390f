# A mirror's folders were closed to its web server

**Found by** a model that tested workers. Under umask 027 no file could be read.

**Cause.** Files were given their mode, and folders were left to the umask.

**Fix.** Each folder that `fill-mirror` makes is opened to all, and those of the data on every run.

**Test.** `TestAWebServerCanEnterTheFoldersWhateverTheUmask`.
