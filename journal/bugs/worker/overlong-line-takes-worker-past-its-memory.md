# A line far over its declared size took a worker past its memory

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** A function without `each` declared lines of 1 MiB, and printed 80 MB for some documents. A worker with `--memory 384MiB` went far past that.
- **Cause:** Any group whose result could pass 1 MiB might print 96 MiB, though memory was set aside by its declared size. Each line was copied and parsed before its length was looked at.
- **Fix:** A group's call may print twice its result's size, in steps of 1 MiB, since its lines and its summary can each take all of that. A line that is longer than a call for one document may print is refused unread. Both only end sooner a call that would have failed, and its documents are then run one by one as before.
- **Formats:** That does not hold for lines with vectors, which are stored without their white space, and so may be printed at any length. A new job with vectors, large results and no `each` is therefore in format 5, and only there do the bounds apply to such lines.
- **Cost:** Such a job waits for upgraded workers. One that an earlier release opened can still print 96 MiB.
- **Tests:** `TestAnOverlongLineTakesNoMoreMemoryThanIsSetAside` and `TestEveryGroupMayPrintAllThatItsResultHolds`.
