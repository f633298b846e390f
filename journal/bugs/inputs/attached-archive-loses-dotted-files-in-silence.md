# An attached archive lost hidden files in silence

A model that tested clients found this before any release had it. The mails in `.Sent` of a zipped Maildir had no rows, and were not counted as skipped.

**Cause.** Only an archive that counts as a folder had the count, and the refusal for hidden mail.

**Fix.** An attached archive's hidden files are counted. A Maildir's hidden folders are read there, since nobody can rename them.

Two of that model's leads were mended with it. A file with the name of one of its archive's folders gave a false duplicate ID, and is now numbered. An archive with a long path was called too deep, and now has its own reason.

The test is `TestNoFileOfAnArchiveIsLostOrMistaken`.
