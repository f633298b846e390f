# Testing the kernel against a hostile policy

*This still holds.*

## The problem
The kernel claims to be safe under any policy. Tests that drive it with the real one show only that the real one is polite.

## What was built
`internal/lab/hostile` sends whatever can be encoded: limits over the cap, cards in the wrong deck, combines of anything, stale and
repeated entries, and turns under another enrollment. Machines lie, collude on one lie, fail and replay. Owners merge and are barred,
jobs are run again, and a second replica restarts from snapshots that are written long after their capture.

Three judges share no code with the kernel:

| judge | from | finds |
|---|---|---|
| the rig's record | grants and reports | a key past the cap, a result that changes or lacks owners, an owner on both sides of a combine |
| the audit | the transcript | a draw or a step that breaks a rule, and any group that was sent but is not on the record |
| a sound policy, afterwards | | a job that the hostile one has left impossible to finish |

10,000 seeds passed, in 408 s of user CPU. The suite runs 300:

```sh
go test ./internal/kernel -run HostilePolicy -seeds 10000
```

## What it found
An attempt keeps its enrollment in 24 bits, and a turn could name a larger one. The charge then went to the large number and the attempt
to the small one, whose owner could be handed the task free. The directory never gives out such a number, but the kernel must not rely
on its caller. It now treats such a turn as barred.

## How much it notices
46 bugs are planted, one at a time, in the kernel's own source.

| the rig | caught in 300 seeds |
|---|---|
| random commands only | 44 |
| with its own count of the directory's versions, and a scheme that puts a combined group in doubt and offers it to all who have seen it | 46 |

The first miss was old news being heard: the rig had numbered its news by the kernel's version, and so followed it backwards. The second
let the reader of a split combine check one of its groups, which takes a split, a merge of two who agreed, and a draw by that reader.
Chance alone did not line those up.

Each bug sits behind a switch in an overlay of the source, so one build serves all 46, and the test is part of the ordinary suite.
It fails if a bug's place in the code has gone, so the list cannot rot unseen.
