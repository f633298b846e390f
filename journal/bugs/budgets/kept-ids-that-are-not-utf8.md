# A program's kept IDs lost bytes that are not UTF-8

**Found by** a model that read the Go client.

**How it showed.** Two IDs in Latin-1 came back as one.

**Cause.** JSON replaces such bytes.

**Fix.** The folder also keeps the bytes of such a group.

**Test.** `TestAProgramKeepsIDsThatAreNotUTF8`.

**Cost.** One optional field.
