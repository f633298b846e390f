# A renumbered and stamped export got a second budget

**Found by** a model that checked the manual's caveats on real processes.

**How it showed.** 200 texts came again under production numbers, each with a stamp. One owner was given up to 141, under a cap of 100.

**Cause.** A listed text's sketch was sought only in the row that had its ID.

**Fix.** Every listed text is sought at every place of every row. [lists-of-version-5.md](../../lists-of-version-5.md) has the method, its cost and what it still misses.

**Test.** `TestATextIsKnownUnderAnyIDInAnyCaseAndWithAnythingAroundIt`, `TestOneEndorsedTextIsKnownAmongNewOnesAndFarIntoALongOne`, and the seeded `TestAMatterThatIsExportedAgainAndAgainLeavesOnce`.

`TestAnEditedTextIsKnownUnderItsIDAlone` required an edited, renumbered export to be new. It now requires the opposite.
