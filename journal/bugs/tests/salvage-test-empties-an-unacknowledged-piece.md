# A test of salvages emptied a piece that was never acknowledged

- **Found by** a run under load, once. 45 more runs passed.
- **Showed:** `TestASalvageKeepsWhatTheStoreLostTogetherWithItsMarks` failed. It also does with a pause of 700 ms planted between a register piece's write and its copies.
- **Cause:** The test kills the ledgers as they save the archive's fact, and then empties every piece. One that had no copy yet reads as damaged, and the restore waits for the operator.
- **Fix:** The test removes a piece with no sound copy, and empties the others. The restore still refuses if a removed piece was acknowledged. It passes with the planted pause.
- **Open:** The refusal is `torn-last-piece-holds-a-restore`. A restore could pass over a damaged piece beyond the register's head. But the head can go back in the same power cut, and an acknowledged revocation would then be lost with no word.
