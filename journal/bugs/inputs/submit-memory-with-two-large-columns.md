# The largest rows took `submit` past its memory on a busy machine

**Found by** a rerun of the bug's script: one run in eight took 443 MiB, against 430.

**Cause.** A trace of the collector showed a new buffer of 122 MiB being taken beside the last row's, which was garbage and had not been given back. How much lay there depended on timing.

**Fix.** Garbage is given back before a huge line gets its buffer. Four runs took 404 to 406 MiB before, and six took 373 or 374 after. The 443 did not recur in either.

**Test.** `TestAHugeLineIsNotReadBesideGarbage`, and the script in `scripts/bugs/files`.

**Cost.** A collection for each line of over 8 MiB.
