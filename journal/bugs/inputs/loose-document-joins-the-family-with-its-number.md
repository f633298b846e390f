# A document with no family joined the family that had its number

**Found by** a model that tested the clients. 12 of 50 got that family's label.

**Cause.** A family's name was always taken for its parent's ID if there is such a document, though databases count families and documents apart.

**Fix.** That is asked about if some family's number is the ID of another family's member, which shows two counters. Without such a one the file has the same bytes as a sound one.

**Test.** `TestALooseDocumentJoinsNoFamilyThatOnlyHasItsNumber`.
