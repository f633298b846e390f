# Once this release had started, no restore by 7781b03 opened

**Found by** a model that tried to break the fixes for restores. That release refused the register's new format, whatever the flag.

**Cause.** Pieces and annexes of format 4 had names that it lists.

**Fix.** They have names that it passes over, its own pieces are left in place, and it finds a gap, so that it needs `--register-lost`.

**Test.** `TestTheWayBackToTheLastReleaseWorks`.
