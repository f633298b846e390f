# An audit found repeats among blank documents

**Found by** a model that tested a matter at full size. Two batches with no ID in common, and 150,000 blank documents each, were said to share five.

**Cause.** A blank document is known by its ID, and a job's roll has only a checksum of 32 bits over that.

**Fix.** The checksum now only rules documents out. Where several uploads have one, the IDs themselves are read from the jobs' folders.
If such a document's group was never sealed, the folder lacks its ID, and the audit says that the uploads may share documents.

**Not chosen.** A wider roll would be a new format, and would not help the folders that exist.

**Other short digests.** A text is known by 64 bits of its SHA-256. Among 100 million documents, two share those in one matter of 3,700, and the count is then one too low.
Other uses of the checksum compare one row with its own earlier state, and not with all others.

**Test.** `TestBlankDocumentsAreTheSameOnlyUnderTheSameID`, with two IDs that have the same CRC.
