# On a share that caches missing names, `rerun` reported a lost archive

**Found** by a model that tested the blob store on bindfs mounts, standing in for NFS.

**Cause.** A ledger looked for a blob, had another write it, and took its mount's remembered miss for damage.

**Fix.** In a folder, a name is missing only if its parent does not list it. If it is listed, the mount is made to look again, and failing that the error is one to try again after. That holds for reads, listings, cells and deletions.

**Test.** `TestANameIsMissingOnlyIfItsFolderDoesNotListIt`. NFS itself was not run.

**Cost.** Each miss reads its parent folder's names.
