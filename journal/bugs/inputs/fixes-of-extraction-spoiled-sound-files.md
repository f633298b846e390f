# Fixes of extraction spoiled sound files

**Found by** a model that tried to break the fixes for damaged PDFs, lists' footers and mailboxes. All five had been right before those.

| file | what happened | cause | now |
|---|---|---|---|
| a PDF with an owner's password and object streams, as all 15 that it made were | "damaged" | The check reads PDFium's decrypted copy, which garbles the table of objects, since that was never encrypted | That table holds no text, and is not checked |
| a PDF with an encrypted PDF attached, not packed | "damaged" | A stream ended at the first `endstream`, which was the attachment's | It ends at its stated length, if its end is there |
| a page with a black inline picture | "damaged" | Its zeros passed for a lost sector | A page with an inline picture may have zeros |
| base64 whose lines are joined by spaces | its encoding was labelled | Three runs on a line passed for words | A word has at most 40 letters |
| a mailbox whose body quotes an envelope's line within a paragraph | two rows for one message | Such a line started a message whatever stood around it | With no header after it, it must begin a paragraph |

**What it shows.** The check for damage reads a PDF's structure with code of our own, since PDFium does not report what it skips. Each such rule can refuse a sound file. That errs toward a row with a problem, and not a wrong label.

**Test.** `TestASoundFileIsNotTakenForADamagedOne`. qpdf wrote its `open-object-streams.pdf`.
