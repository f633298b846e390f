# A sound file from fastparquet was called damaged

**Found by** a model that tested frames, Parquet and buckets. It had a column of 96-bit times or of fixed bytes.

**Cause.** The library took the padding after a page's values for part of one. parquet-go 0.34.3 does the same.

**Fix.** Capline unpacks each page with the library's codec, finds where a plain page's values end, and refuses anything but padding after them. The library decodes only the values. That also ends its warnings about fastparquet's files, and the refusal of row groups with different codecs.

**Test.** `TestPaddingAfterAPagesValuesChangesNothing`.
