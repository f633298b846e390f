# The audit failed an honest cluster of the last release

- **Found by:** a model that tried to break [the report of a broken upload's overrun](../ledgers/k5.md), which had brought it in.
- **Showed:** An upgraded customer's `audit` said FAILED of a `7781b03` cluster with a broken upload and a merge.
- **Cause:** It demanded that the status show an overrun of the upload's share, which that release does not know.
- **Fix:** Only an overrun of the whole cap must be in the status. The audit reports the other itself, as QUALIFIED.
- **Test:** `TestAStatusNeedShowNoOverrunOfABrokenUploadAndARestoreLeavesNone`.
