# A uuencoded attachment had no row

A model that tested clients found this before any release had it. Its encoding was labelled as the mail's body. The same model saw a mailing list's footer after a body in base64 become garbage.

**Cause.** Both are added without MIME, so the parser takes them for more of the body.

**Fix.** A block of uuencode, BinHex or yEnc leaves the body and gets an `unreadable` row. Decoding those would be a new feature. A footer is parted from the base64 before that is decoded, and follows the body.

The test is `TestWhatIsAddedToAMailWithoutMIMEIsToldFromItsBody`.
