# A profile or results in the input folder went to volunteers

**Found** twice by a model that tested the clients: a profile inside the matter's folder gave away the token and earlier jobs' secrets, and `results -o` into that folder gave the next batch's readers every name and label.

**Cause.** Every file that was not hidden was a document.

**Fix.** One rule: what Capline wrote is no document. `intake/own.go` knows a file by how it begins, and a folder by the files that it holds together, so copies and other names count too. Each is left out and named. `--is-document` reads one that only looks so.
A job that has such files is still found by its `submit`, which reads the input again with them, and by `finish`. No new job gets them that way.

**Rejected.** Refusing the folder would stop the repeat of a `submit` whose results have since been put there. Going by the profile's path misses backups, and would take a folder of mail named `sent`.

**Tests.** `TestWhatCaplineWroteInAFolderIsLeftOutAndNamed`, `TestAJobThatHasResultsAsADocumentIsFoundAgainAndFinished`, `TestCaplinesOwnFilesAreToldFromDocumentsThatResembleThem`.

**Cost.** A real table whose second and third columns are `label` and `problem` needs the flag. An upload that an earlier release began with such a file is completed with it.
Results that were reshaped or packed are not known.
