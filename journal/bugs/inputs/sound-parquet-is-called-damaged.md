# A page of nulls with no bytes was called damaged

**Found by** a model that tested frames, Parquet and buckets. parquet-mr 1.13 writes such pages.

**Cause.** The library unpacked zero bytes, which Snappy refuses. parquet-go 0.34.3 does the same.

**Fix.** Capline unpacks each page with the library's codec, finds where a plain page's values end, and refuses anything but padding after them. The library decodes only the values. That also ends its warnings about fastparquet's files, and the refusal of row groups with different codecs.

**Test.** `TestPaddingAfterAPagesValuesChangesNothing`.
