# A restore shrank the stated cap of a job that had been uploaded whole

- **Found by:** a model that tried to break [the report of a broken upload's overrun](../ledgers/k5.md), which had brought it in.
- **Showed:** After a restore from a backup taken during an upload, `given` said that the cap was 338 groups, of an owner who had been given 862.
- **Cause:** Any ended job that lacked groups was taken for a broken upload. After a restore that count is only the backup's.
- **Fix:** A job that a restore ended is judged against its whole cap, by the cluster and by an audit that has its status.
- **Test:** `TestAStatusNeedShowNoOverrunOfABrokenUploadAndARestoreLeavesNone`.
- **Bundles** have no status, and were [mended apart](bundle-of-a-restored-job-states-a-low-bound.md).
