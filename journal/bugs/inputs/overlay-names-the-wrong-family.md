# `--with family` named an attachment as the family

**Found by** a model that tested overlays. If an attachment's attachment came first in the file, the whole family had the name of the attachment. Under `--joined-families apart` two families had one name.

**Cause.** `NamedFamilies` took the first filled cell.

**Fix.** It follows that cell up through the family's IDs. It does not where parents are named by `--family-key`. A later family of the same name is shown as `NAME (2)`. The stored names stay as they are, since later batches know a kept family by them.

**Test.** `TestAFamilyIsNamedForTheDocumentAtItsTop` and `TestFamiliesThatWereKeptApartHaveDifferentNames`.
