# Parts of a mail were misread or lost in silence

A model that tested the new reading of mail found these before any release had them.

| what happened | cause | now |
|---|---|---|
| `cp932`, `cp936` and `ibm850` gave garbled text | a charset that the web's list lacks counted as none, and so as Windows-1252 | Those are read. Any other is `unreadable`, unless its bytes are UTF-8 |
| an attached photo or scan had no row | any image with a `Content-ID`, or in `multipart/related`, counted as inline. Mailers give attachments those too | Only an image that the body names is inline |
| a body of PGP, or one that was cut short, got a label | only attachments were checked | The body is too |
| an export's printed mail lost its date | it is under `Sent` | That and `Attachments` are shown |

None of 4,110 real mails became unreadable by this. The test is `TestNoPartOfAMailIsMisreadOrLostInSilence`.
