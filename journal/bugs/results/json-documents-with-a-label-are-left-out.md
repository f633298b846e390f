# JSON documents whose second key is `label` were left out as results

**Found by** a model that tested the customer's commands. Of a folder with 50 tickets and 50 mails, only the mails got rows, with exit code 0. It was a regression of `89c0b1f4`.

**Cause.** A first line with no line break was taken for one that the file's head had cut off, and such a line stood for several rows.

**Fix.** A line is cut off only if the head is full. The file then needs a second object, or the key `problem`.

**Test.** `TestCaplinesOwnFilesAreToldFromDocumentsThatResembleThem`.

**Cost.** None.
