# A scan with margins was labelled by its stamp

A model that tested clients found this before any release had it. A scan that was printed to PDF within margins of an inch got a label from its Bates number.

**Cause.** Images had to cover 70% of a page, and such margins leave 63%. Only a page's first 256 objects, and a form's first one, were looked at.

**Fix.** The question is now whether a page with at most 60 letters has more than a logo: a sixteenth of it, which an identity card exceeds. Images are measured by their matrices at any depth of forms. Over 256 objects count as a picture too, since those are strips or outlined letters.

Of 171 PDFs from the tests of pypdf, pdfplumber, OCRmyPDF and Go modules, three more became `unreadable`. Each is a picture under one short line.

The test is `TestAScanIsKnownHoweverItLiesOnItsPage`.
