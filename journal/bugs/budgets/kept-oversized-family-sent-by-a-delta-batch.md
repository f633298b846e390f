# New members of a family that was kept for its size were sent

**Found by** a model that tried to break earlier fixes. Two owners were given all 50.

**Cause.** A kept family was [known by its name](kept-family-sent-by-a-delta-batch.md) only if it was over the cap's share. One that no group can hold need not be.

**Fix.** It is also known by being in several kept groups.

**Test.** `TestAFamilyThatNoGroupHoldsIsKeptByItsNameThoughUnderTheCap`.

**Cost.** `submit` reads the names of each job that kept any document.
