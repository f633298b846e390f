# An XFA form was labelled by its placeholder

A model that tested clients found this before any release had it. The function got the one page that says "Please wait...".

**Cause.** The form's type was never asked for.

**Fix.** A form that PDFium calls full XFA is `unreadable`, with advice to print it to PDF. Reading its XML would be a new feature. A static XFA form has ordinary fields too, and is read by those.

The test is `TestAFormsEntriesAreReadWhereverItKeepsThem`.
