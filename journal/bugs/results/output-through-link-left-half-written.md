# `-o` left half a file behind a link

**Found by** a model that tested the customer's commands. A failed `results` cut good results short, if the output's name was a symbolic link.

**Cause.** A link was taken for a device, and written in place.

**Fix.** The link is followed, and its target is replaced whole, with its permissions. Devices, pipes and the command's own streams are still written in place.

**Test.** `TestAFileBehindALinkIsReplacedWholeOrNotAtAll`.

**Cost.** The target's folder must be writable.
