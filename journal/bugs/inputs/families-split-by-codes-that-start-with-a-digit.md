# Families were split if their codes started with a digit

**Found by** a model that tested input files.

**Cause.** Only values of a known shape counted.

**Fix.** That of [K17](k17-families-split-under-an-unknown-name.md): any value counts.

**Test.** `TestAnUnnamedFamilyColumnIsFoundInAnyOrderAndSpelling`.
