# K13: SeaweedFS confirms writes that it has not synced

**Found** in the project's own records, and shown with `strace` by a model that tested the blob store.

**Cause.** SeaweedFS leaves writes in the page cache, and S3 has no way to ask for a sync or to see one.

**What failed.** Its own setting, `fs.configure -locationPrefix=/buckets/ -fsync -apply`, does not reach the S3 port in 4.18. Under `strace`, 20 writes made no sync with it or without it,
also after a restart, while one write through the filer's own port did. No write synced the filer's index of names.

**Still open.** No client can tell, so `try-store` says of every bucket that it could not try this, and the manual asks for a file system that is mounted with `sync`. No power cut was made.

No fix is possible in Capline. A store that has synced and one that has not give the same answers to every request, until the power fails.
Refusing SeaweedFS by name would also stop those who run it replicated or on such a file system.

**Test.** `k13-seaweedfs-confirms-without-sync` in `internal/lab/knownbugs`, which is expected to fail.
