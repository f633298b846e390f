# A PDF was labelled without its damaged page

A model that tested clients found this before any release had it. One sector of a page's stream read as zeros, and the file got a label from its other page.

**Cause.** PDFium shows what is left of a stream and has no call that tells so. Only the file's end was checked.

**Fix.** Each deflated stream that can hold words is unpacked against its checksum, also under ASCII85. An encrypted file is checked in the copy that PDFium decrypts. A run of 128 zeros beside text, between objects or in a stream with no checksum, is damage too, as are zeros where any stream says that it ends. A missing checksum is not.

Pictures and fonts' shapes are left unchecked, since they are most of a file's bytes and have none of its words. A changed letter in a stream with no checksum cannot be noticed.
Of 171 PDFs from other projects' tests none became `damaged`. With 94 mails they took 2.73 s before and 2.75 s after, in one run each.

The test is `TestAPDFWithAGapIsDamaged`.
