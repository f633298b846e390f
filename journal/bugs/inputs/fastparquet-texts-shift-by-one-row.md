# Every ID got the text of the row before

**Found by** a model that tested frames, Parquet and buckets. A faulty file from fastparquet has levels in a required column.

**Cause.** The library took the levels for a value, and dropped the last one with a warning. parquet-go 0.34.3 does the same.

**Fix.** Capline unpacks each page with the library's codec, finds where a plain page's values end, and refuses anything but padding after them. The library decodes only the values. That also ends its warnings about fastparquet's files, and the refusal of row groups with different codecs.

**Test.** `TestAPageWhoseValuesAreOutOfStepIsRefused`.

**Cost.** Up to two more copies of each page. **A wrong guess.** The library also bounds a chunk by its stored size, so unpacked pages first ended early.
