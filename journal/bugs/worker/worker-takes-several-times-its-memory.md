# A worker held 2.5 times its `--memory`

**Found by** a model that tested workers, with documents of 60 MB: 946 MiB of 384, also when idle.

**Cause.** The process's one zstd decoder had a state for each thread, and each kept hold of the last buffer that it had filled. A record was also copied and inflated before the worker asked whether it had room.

**Fix.** A decoder that filled a large buffer is dropped, and the others lie in a pool that the collector empties. `GroupKey.OpenIf` asks for the plaintext's room before it inflates.
A large record is dropped once it is open, and large buffers go back to the system before their room is used again. The script's peak is now 86 MiB, and 7 when idle.

**Cost.** A forced collection for each 16 MiB of groups over 1 MiB. A compressed group counts its packed form too while it is opened.

**Test.** `TestGroupsThatInflateStayWithinTheMemoryAndLeaveNothingBehind`.
