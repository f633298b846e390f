# Unused segments hid a loss

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. The status said "whole" of a job that had lost a segment, if a deposed leader had left another of that size.

**Cause.** The check went by the sum of the sizes.

**Fix.** An archive's record has a digest of the names and sizes that its results need. If a listing gives another, the archive is read and each segment is checked. The verdict is kept until the listing changes.

**Test.** `TestALostSegmentIsNamedBesideOneThatNoResultUses`.

**Cost.** A process that leads the directory reads once the archive of each job with large results that has unused segments, or that `c84e5ac0` archived.
