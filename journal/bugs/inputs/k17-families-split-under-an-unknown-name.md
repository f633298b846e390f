# K17: families were split under an unknown name

**Found by** a model that tested input files.

**Cause.** A column was taken for families only if its values had the shape of codes, in sets of at most ten, with no long tail. Each test of shape excused real families.

**Fix.** Every column that was passed over is now held against the families that were found, in each joined export. It is refused if it names documents of other families, or ties rows that have none, whatever its values look like. What still excuses it is its name, being dates or amounts, being a few categories, phrases that mostly differ, or numbers that are equal no more often than they are near.

**Cost.** More sound files need `--no-families`. Two cases of `TestOrdinaryColumnsAreNotTakenForFamiliesInAnyOrder` changed sides: 240 sets of fifty, and subjects in threes, under German names. They are the same bytes as families, and under the names "Volume" and "Subject" they still pass.

**Limit.** Families of over 200 on average, or a few large ones, read as categories. They are the same bytes as volumes or ratings, which most exports have, so refusing them would refuse those.

**Test.** `TestFamiliesAreWholeOrRefused`, `TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead`, `TestAnUnnamedFamilyColumnIsFoundInAnyOrderAndSpelling`.

What is left falls under the known issue `few-families-under-an-unknown-name`.
