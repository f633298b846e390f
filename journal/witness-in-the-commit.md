# The witness in the path of each commit

*This still holds.*

## The problem
Ledgers and a store that go back together are just as they once rightly were. The stored log made that worse: empty ledgers on an old
copy of the store look like a sound recovery, and the study's prototype dealt a job twice in that way.

## The rule
A second store gets each mark after the head has it. A candidate must hold both and fence both. An entry is committed, and a read answered, only once both cover it.

Where nothing proves a history, the group still elects, and its fence leaves a *doubt*: after a catch-up or a lost head with no witness, and after a witness
that was empty or unreadable. It is in the very write that heals, in both cells, and in each replica's folder. The ledger holds back its deals until a muster and `vouch`.

| option | why not |
|---|---|
| write both at once | The witness could name entries that the store lacks, and a loss of the disks at that moment would look like a rollback |
| one write after the other, in one lane | A model's study measured 47 / 110 ms against 27 / 93, and 87 / 151 against 46–50 / 114–135 when busy. The head's next write now starts while the witness takes the last |
| a witness that is written now and then (the study) | Its lag would go unseen |
| go by the witness's mark alone, as the prototype did | A witness can lose its last writes too |
| the doubt as an entry of the log | Something must hold it between the fence and that entry's commit, and the mark then does the whole job |
| the doubt in the head alone | An operator who swaps in another copy of the store would end it |
| let a leader fill an empty witness when the setting changes | A rollback to before the change, with the witness emptied, would pass for that. The operator's command seeds it first, so an empty witness is always a doubt |
| a key at the witness for each setting | Ledgers that went back to before a witness was named would not meet its marks when it is named again |

## What the checks found
- **`model/unproven.pml`:** a fence that healed a lost head left it with no entry. If the witness was emptied next, ledgers on their first disks took the group for a new one. The fence now takes the witness's position. `BARE_HEALING` is the old rule.
- **The simulator:** a leader that is resumed with the store writes one more head before the witness stops it. The two marks then contradict each other. Nothing was answered, but the replicas did not say why,
  and a catch-up would have taken that head. Each mark is now judged by itself, and a chain must pass through the witness's entry.
