# Copies made a group that no rerun could run

**Found by** a model that tested the fix for copies. A job of the built-in classifier had 1,500 copies in one group, and a rerun with a module timed out on it. No release had this bug.

**Cause.** The bound on copies went by the job's own function, and a rerun keeps the groups.

**Fix.** It is at most 64 for any function.

**Test.** `TestAGroupOfCopiesIsSmallEnoughForAnyLaterFunction`.

**Cost.** A text with more copies is in more groups.
