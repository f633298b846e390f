# Families of a later export were split

**Found by** a model that tested input files.

**Cause.** One row with a family ended the search for the whole input.

**Fix.** That of [K17](k17-families-split-under-an-unknown-name.md): each export is weighed by itself. Under `--family-column`, one that lacks that column goes by the usual names.

**Limit.** Two exports that both number their families from 1 had them merged, which [is now mostly refused](joined-exports-merge-families.md).

**Test.** `TestFamiliesAreWholeOrRefused`, `TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead`.

What is left falls under the known issue `joined-exports-merge-families`.
