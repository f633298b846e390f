# Families were split when parents listed their attachments

**Found by** a model that tested input files.

**Cause.** A cell was one value, and JSON's arrays and inner keys were not looked at.

**Fix.** That of [K17](../inputs/k17-families-split-under-an-unknown-name.md): a cell may be a list, also in the family column itself. Inner keys go by names with dots, which the flags take too, so that the advice can be followed.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead`.
