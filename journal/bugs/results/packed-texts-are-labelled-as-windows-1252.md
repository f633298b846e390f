# A gzipped text was labelled as its packed bytes

**Found by** a model that tested frames, Parquet and buckets. Under `--encoding windows-1252`, 9 of 10 texts got another label.

**Cause.** A file named `.txt` was never taken for binary, and no compressed format was among the known ones.

**Fix.** Those formats are known by their first bytes. Brotli and raw deflate have none, so a file that is not UTF-8 is also binary if it has many control characters of many kinds. A very short one in those two can still pass.

**Test.** `TestNoEncodingMakesTextOfPackedBytes`.

**Not used.** Refusing any zero byte would refuse text from PDFs.
