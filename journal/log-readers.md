# A log's reader cannot stop a server

*This still holds.*

**Problem.** Go ends a program whose standard error is a broken pipe, and systemd takes that signal for a clean end. After a restart of the log's collector, one `invite` killed all three ledgers.
A reader that only stalled hung calls at the leader, which kept its lead while the status said "whole".

| option | verdict |
|---|---|
| `Restart=always` | restarts a ledger that was removed, and does nothing for a stall |
| make the descriptor non-blocking | the flag is shared with whoever else has it, such as a shell, and a file on a hung disk blocks anyway |
| hand over the lead on a stall | one collector's fault reaches every ledger at once |
| **a bounded queue, which drops and counts** | chosen: 16,384 lines or 4 MiB. The reader is told of a gap once it takes lines again |

**Costs.** A process that is killed loses the lines that are still queued. One that ends waits 2 s for each stalled stream. A stall is counted only once the queue is full.

**Calls with a config** have a ledger's certificate, so nothing told them from a peer's. Ledgers now mark their own calls, and log all others, which also catches an earlier release's commands.
Whoever holds a config can forge the mark, as it can forge anything else.
