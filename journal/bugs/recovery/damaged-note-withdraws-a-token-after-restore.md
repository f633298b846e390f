# After a restore, a damaged note withdrew a placer's token

**Found by** a model that tried to break [the fix for a second upgrade](second-upgrade-lets-shut-out-placer-back.md). In a restored cluster a token was added at one ledger, and another came back with an empty `placer-tokens.json`. It withdrew that token for good. No release had it.

**Cause.** A note that could not be read passed for none, and so for the sign of an earlier release. After a restore such a ledger's config counts in full.

**Fix.** Only a note that does not exist is that sign. With a damaged one the config is dated by the store's first ruling, as it was before that fix.
Taking the config for unedited would have ignored a shut-out that waited for this very restart.

**Test.** `TestADamagedNoteTakesOutNoLaterTokenAfterARestore`. The case that first showed it passes on real processes.

**Cost.** None.

**Left.** A folder that has lost just that file is the same as one that `7781b03` left, whose config must count or a barred placer gets in. That falls under the known issue `late-edit-withdraws-a-placers-token`.
