# `delete` of an archived job failed in a short stall of its shard

**Found by** a model that tried to break the fixes for servers. With the job's shard stalled for 5 s, `delete` exited with 5 after 4 s. The deletion still finished by itself. `7781b03` does the same.

**Cause.** A deletion waits for its shard twice: to drop the job, and to say that it writes no more of it. Only the first wait had been given 15 s, and a shard has long since dropped an archived job.

**Fix.** Both share the 15 s. A leader that really is still writing says so after 2 s, so that case is reported as quickly as before.

**Test.** `TestADeletionOutwaitsAShortOutageOfItsShardAndNamesALongOne/archived`.

**Cost.** With a shard that is really down, `delete` of an archived job gives up after about 16 s, where it took 4.
