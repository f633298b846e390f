# Idle leaders' padded reports filled a slow line

Found by a model that tested the ledgers. On lines of 300 kbit/s, an idle cluster's leaders gave up, and a submit failed. The fix for [a leader whose entries stall](leader-whose-entries-stall-keeps-lead.md) caused it, so no release has it.

**Cause.** Each group's leader sent each voter 10 KiB every 2 s, answered or not.

**Fix.** The groups of a link share one padding. The next goes only after an answer, and ten times as long after the last as that answer took, between 1 and 20 s. The other reports go small, on the same connection, so none arrives unless the padding before it has. A new connection's first is padded.

**Tests.** `TestGroupsShareOnePaddingOnEachConnection` and `TestPaddingWaitsForItsAnswerAndIsRarerOnASlowLine`. The replicas' simulation has no connections, and still pads every report.

**Cost.** An idle leader whose large packets begin to be lost steps down later by that pause: up to a second on a quick line, and 20 s on a slow one.
