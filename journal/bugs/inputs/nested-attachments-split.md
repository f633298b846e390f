# Attachments of attachments were parted from their email

**Found by** a model that tested input files.

**Cause.** The search for a second numbering was skipped if every row had a parent.

**Fix.** It is made for any column of parents. Documents that name themselves count toward it, but alone do not refuse a file.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead`.
