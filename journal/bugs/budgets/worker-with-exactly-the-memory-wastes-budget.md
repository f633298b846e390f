# Workers with just the memory that a job names gave every group back

**Found by** two models that tested functions. The job spent 530 to 705 reads and got no result.

**Cause.** The policy rounded the need down to whole MiB, and counted a group once. A worker counts bytes, and holds a group both as stored and opened.

**Fix.** The policy counts as the worker does, and rounds up. The same figure tells workers whether to fetch the job's data.
Counting the opened size twice would shut out machines that can run compressed text, so the ledger notes the stored size of the first pack. Until it has that, it counts twice.

**What failed.** Taking the manifest's padded size for the opened one shut out machines that had room. The policy takes the least that the padding allows, so it can be a ninth of a group short.

**Cost.** One more call to the store for each job with a module.

**Test.** `TestAMachineWithOnlyTheFunctionsMemoryIsDealtNothing`.
