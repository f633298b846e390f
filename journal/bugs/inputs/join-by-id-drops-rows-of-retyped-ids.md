# The manual's join lost rows whose IDs came back as text

**Found by** a model that tested frames, Parquet and buckets. With mixed numbers and strings it kept 10 rows of 100, and none with UUIDs or dates.

**Cause.** IDs come back only as strings or integers, and the client turned anything else into text without a word.

**Fix.** The client notes in its table which columns would not come back equal. The program, which alone knows which column is the ID, refuses such a one before anything is sent. Whole floats and decimals pass, since they equal their integers. Files of Parquet are read as before.

**Test.** `test_random_tables_are_refused_or_come_back_joined`.

**Cost.** A frame with such IDs needs `astype(str)`. Giving the original objects back was not possible, because another process may fetch the results.
