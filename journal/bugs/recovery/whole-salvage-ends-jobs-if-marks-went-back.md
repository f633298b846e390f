# A whole salvage ended jobs if the marks had gone back

- **Found by** a model that tested restores.
- **Showed:** The running job was cancelled, though every disk was past its mark.
- **Cause:** A mark behind the commit index was taken for one ahead of the log.
- **Fix:** It counts as reached, as it does for a running replica. Stamps still judge the resumed logs.
- **Test:** `TestAMarkThatIsBehindTheLogIsReached`.
