# Trying again for a second budget

*A record of what was found at the commits that it names.*

Once the [register](register.md) and the [customer's lists](one-budget.md) had been mended, they were tried again without their authors' tests: first by reading the code
for places that take "unknown" for "unread", and then on three ledgers and two placers, as real processes, over a mock of S3 that could refuse one prefix.
The judge was a record of every key that a machine got. Across uploads, a group was known by its place in the input.

## What passed the cap

| how | most groups that one owner read, cap 500 | after the mend |
|---|---|---|
| a Go program sends one stream three times | **731** | 354 |
| the same, with `Input.Digests` from a cursor | **729** | refused |
| a newer backup is restored after `--register-lost`, and its job is rerun | **557** | 435 |
| `--register-lost` loses a customer, who is invited again, and a colleague submits | **576** | 370 |
| a job of `59ac79b` is deleted after the upgrade, and a colleague submits | sent again with exit 0; keys not counted | refused |

All were found by reading. No random run found any. Each has a test in `cmd/capline/second_budget_test.go`, which failed before its mend.

### An input that can be read once

`Submit` sealed an input with no `Index` in one pass, and read it again for its digests. A database's cursor yields nothing the second time, so the job was compared
as an empty list and recorded as one. The docs asked for an input that repeats, but `59ac79b` read it once, so such programs worked.

Counting the second pass's groups would have refused them. Taking the digests from the pass that is sealed keeps them working, and saves the read.
Digests that a program supplies are counted twice, and refused if there are none or the counts differ. Keeping a copy would cost 48 MB for 3 million documents.
Demanding one for each document would make drills write lists of their millions of generated texts.

### A newer backup turns up

The register is lost. The operator restores Monday's backup with `--register-lost`, and work goes on. Then Tuesday's backup is found, and restored without the flag.
The check that the register reaches the backup's version passed, since it took the highest version of any life, and the new life's had grown past it.
Monday's life had marked only the jobs that it knew. So a job from Tuesday's backup looked whole, though its rerun of Wednesday was forgotten.

| option | why not, or why |
|---|---|
| demand pieces of the backup's own life | Lives are numbered from the register, so a loss gives a number twice. |
| demand pieces of the backup's own incarnation | It would also remind the operator of lost merges. But no release's backup names its incarnation. |
| **a job of the backup that the register never mentions may have had other runs** | No job opens before the register has it, so that silence proves a loss. It needs no new format or step. |

### A customer that a restore lost

Lists were filed under the hash of the customer's first token. After `--register-lost` a customer who was newer than the backup is invited again, gets another token, and so had an empty record.
The profile that had submitted was still stopped by its own copy, and a colleague with its shared login was not.

They are now filed under a keyed hash of the customer's name, which is what the operator repeats. If that name goes to someone else, they lack the key, and can neither read the lists nor submit.
Having a profile publish every list that it holds was the other way. A consultant's profile would then show one customer's lists to another's staff.

### Deleting an earlier release's job

While such a job exists, the lack of its list stops every colleague. `delete` removed that guard, and kept the list only in the profile. It now hands the list in first.

## What held

| tried | result |
|---|---|
| one prefix refused (`register/`, `archives/`, its `charges/` and `sent/`, `keys/`, `clusters/`, `jobs/`, `uploads/`) during an invitation, a rerun, its deletion and two colleagues' submits. Then one or two restores from the first backup, begun while it was still refused, and reruns until held | 10 rounds, 15 restores, 38,400 keys. At most 192 of a cap of 200, and no documents in two uploads |
| cancel or delete within 0.7 s of opening, while the sender reruns and two colleagues resubmit, with a ledger killed now and then | 40 rounds, in 6 of which the first job had given no key. One upload got keys in each |
| random walks of whole and `--failed` reruns, deletions, backups, restores from any backup, refused prefixes, invitations and merges in flight, and colleagues' submits | 98 rounds, 212 restores, 64 acknowledged merges, 284,303 keys. No enrollment passed the cap, and no merged owner who was over it got a further key |
| three profiles, with a shared login, copied job folders and a copy with no key: racing reruns, a reissued token, a restore, deletion, and `--register-lost` | 454 of 500. One rerun won each race, and every submit was refused |
| three merges in flight while the register is refused, the job archived with them, and then two restores, another merge and reruns | 344 of 500 for an enrollment. The later merge showed 551, and held the job |

Three storms of 180 s added kills, freezes, old disks and a store that fails, lags or writes late, under load: 180 faults, 9 restores and 520,586 keys. None broke the cap, a result or independence.
In the first a job hung, with two groups whose two votes disagreed and which got no third card. That build lacked the policy's mend for votes that fall under two leaders, and the two storms with it had no hang.
The third left a job waiting for its upload, which the storm itself had given up after a deletion that was never acknowledged.

One dead end turned up: an upload that had broken off and was then cancelled, unread, could not be submitted on other terms. It can now.

## What is still open

None is a way past the cap by default: each takes an operator who departs from the manual, a program that misstates its input, or an earlier release's job that is lost. [The guarantees](../docs/guarantees.md#one-budget-for-a-set-of-documents) state the first three.

- A lost customer who is invited under another name has a new record.
- A job of an earlier release that a restore has forgotten altogether is known only to the profile that sent it. So is one that a colleague deletes in order to go on.
- A program whose `Digests` repeat, but leave documents out, is believed.
- Restoring Tuesday's backup does not tell the operator that merges made after it are lost. The manual does.
