# Of two Parquet files that were piped together, one was lost

**Found by** a model that tested frames, Parquet and buckets. 4 of 12 pairs gave half of the rows, with exit code 0.

**Cause.** The last footer's offsets lead into the first file, and nothing compared the footer with the file's size.

**Fix.** `checkFooter` counts the bytes that the footer does not explain. Whatever was put in front is no longer than that, so it looks for a file's start within so many bytes.

**Test.** `TestAFooterMustExplainItsWholeFile`.

**Not used.** Looking for the seam in the gap before the footer misses a first file that is a little shorter than the second. Refusing any gap would refuse sound files, whose Bloom filters need have no stated length.
