# A form's entries were dropped

A model that tested clients found this before any release had it. A field with several widgets, as Acrobat writes one that is shown twice, and a list's choices were left out of a PDF's text.

**Cause.** Only a string in the widget's own `/V` was read.

**Fix.** PDFium's module for forms is asked for the field's value, and for the labels of chosen options. It is opened only for a page with a widget. It must be told of that page, or it misses fields that the form does not list.

The test is `TestAFormsEntriesAreReadWhereverItKeepsThem`.
