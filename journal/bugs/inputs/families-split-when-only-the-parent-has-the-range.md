# Families were split when only the parent had the range

**Found by** a model that tested input files.

**Cause.** A filled family column ended the search, though it tied no two rows.

**Fix.** That of [K17](k17-families-split-under-an-unknown-name.md): a range that holds the next row, which is of another family, is refused, under any flag but `--no-families`.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead`.
