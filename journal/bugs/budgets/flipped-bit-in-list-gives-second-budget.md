# One flipped bit in a list gave a second budget

**Found by** a model that tested the record of sent documents. With one bit of the key changed in a profile's copy of a list, `submit` found no known document and opened a second job.

**Cause.** The checksum left out the list's first line.

**Fix.** It covers all of a list, and `job.json` has one too. An older list counts only if its line is as capline writes it and its key is one that the profile has. Otherwise it is fetched again.

**Test.** `TestNoFlippedBitHidesADocument` and `TestNoFlippedBitInTheRecordGoesUnseen` flip every bit.

**Cost.** Job folders are in version 3. Older lists are not converted, since the cluster may hold some of their parts already.
