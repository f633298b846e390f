# An attachment's type was taken for its text

**Found by** a model that tested the customer's commands. `{"report.xls": "Microsoft Excel 97-2003 Worksheet"}` was refused.

**Cause.** Any four words under a file's name were a text.

**Fix.** They must end as a sentence does, or have over 80 bytes.

**Test.** `TestAttachmentsTextsAreToldFromTheirDescriptions`.

**Cost.** A few words with no full stop pass for a description.
