# Attachments' texts in other shapes were left out in silence

**Found by** a model that tested the customer's commands. A list of strings or of pairs, or a key such as `page_content`, gave exit code 0 and no row.

**Cause.** Only the usual names of a text column counted.

**Fix.** So do keys that are made of words for a text, and prose in a list that is longer than any file's name.

**Test.** `TestAttachmentsTextsAreToldFromTheirDescriptions`.

**Cost.** None. Prose under any other key is taken for a description, as in any column that is not read.

**A regression,** which a model that tested the fix found: a file's name under `file` passed for a text. A key must now end in a word for a text.

A key may also end in `extracted` or `parsed`, as a model that tested the fix found. Other keys are `attachments-text-looks-like-a-description`.
