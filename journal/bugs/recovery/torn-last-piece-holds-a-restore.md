# A torn piece of the register held a restore

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. A power cut emptied a piece that had no copy yet, and the restored cluster stayed closed.

**Cause.** Every piece had to be read, even one that could say nothing new. A piece is written only after its facts are committed, so a salvage has them all.

**Fix.** The restored directory notes its backup's version and epochs. A damaged piece of that life, up to that version, is passed over, and those epochs stand in for its own. Without them the inquest would call the store old.

**Tests.** `TestADamagedPieceIsPassedOverOnlyIfTheBackupHasAllItsFacts`. `TestASalvageKeepsWhatTheStoreLostTogetherWithItsMarks` empties every piece again, and now demands that copies of the register are written back.

**Open.** A torn piece that is newer than the backup. If it was acknowledged, and the same power cut took the register's head back, the store is byte for byte the same. To open would lose a revocation with no word.

**Tried, and dropped.** The restore passed over a damaged piece beyond the register's head. The expected failure passed, and `TestAnAcknowledgedPieceThatIsEmptiedWithItsHeadHoldsARestore`, which was written for that attempt and stays, opened without an acknowledged piece.
No further write before the acknowledgement can tell the two apart, since the same power cut can take it. Nor can watermarks, which reach machines only afterwards. A lost merge would pass the cap, so the wait stays.
