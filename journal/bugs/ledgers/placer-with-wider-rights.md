# A placer's credentials are as wide as the operator makes them (open)

**Found by** a model that compared the threat model with the manual. With the ledgers' credentials, or a folder, whoever breaks into a placer can delete archives, and the status says "whole".

**Cause.** Only the store can limit its clients. `try-store --placer` tells whether it does, and no server asks.

**Why it is open.** A placer cannot give up rights, since an intruder takes its credentials and not its program. Refusing to start with wide ones would stop every cluster on a folder, or on a store without policies.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
