# `--with family` named an attachment as the family

**Found by** a model that read the code. If an attachment's attachment came first in the file, the whole family had the name of the attachment.

**Cause.** `NamedFamilies` took the first filled cell.

**Fix.** It follows that cell up through the family's IDs. It does not where parents are named by `--family-key`.

**Test.** `TestAFamilyIsNamedForTheDocumentAtItsTop`.
