# Emptied files got sound labels

A model that tested clients found this before any release had it. A PDF or DOCX with no bytes, or only zeros, as a failed copy or a cloud's placeholder leaves it, got a label.

**Cause.** Kinds were told by the first bytes alone, so these passed for texts.

**Fix.** A file is `unreadable` if it is all zeros, or if it is empty or begins with zeros and is named as a kind that is never empty. That holds for attachments too. An empty text is still an empty document.

Refusing them for functions that get files as they are was rejected, since that would refuse inputs which earlier releases took.

The test is `TestAFileThatLostItsContentHasAProblem`.
