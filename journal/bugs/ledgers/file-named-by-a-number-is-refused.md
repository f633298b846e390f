# An attachment listed as `12 (3 KB)` refuses an export with true families

- **Found by:** a model that tried to break the rule that takes sizes out of lists of attachments, which caused it.
- **Showed:** With numeric IDs and a sound family column, one such cell gave exit 2, also with `--family-column`.
- **Cause:** A cell that had a size is a list, and a whole item that is a document's ID is believed over the family column.
- **Open:** No fix was tried. The same bytes can name document 12 beside a wrong family column, and a refusal does less harm than a split family.
- **Test:** `TestKnownAFileThatIsNamedByANumberIsTakenForADocument`, which is expected to fail.
