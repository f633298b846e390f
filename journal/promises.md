# What Capline promises

*A model compiled this from README.md, CHANGELOG.md, the pages under docs/ and the brief, at commit `32911eed`. It ran nothing, so this records what they say, and not whether it holds.*

Each promise keeps the ID that it had for release `525c1981`, called "the release" below. New areas have IDs of two letters.
A line is a summary: before you report a fault, read its page, the [known issues](../docs/known-issues.md) and the [limits of the model](../docs/guarantees.md#limits-of-the-model).
An ID that the pages no longer state is listed under its area's table. It may still hold, or stand in a command's `--help` or in `go doc`, which were not read.

After the promises come [the narrowed ones](#promises-that-have-gained-an-exception), [33 earlier faults](#faults-that-had-no-row-at-the-release), [the pages that disagree](#where-the-pages-disagree) and [what was not done](#not-done).

## B. The brief

| ID | promise | page |
|---|---|---|
| B1 | An owner's distinct readable groups of a job never pass the cap, counting every key to any machine. A key leaves only after its charge is durable. | the brief |
| B2 | A task has at most one accepted result. Once acknowledged it survives any crash, and every read gives the same bytes. | the brief |
| B3 | A task is checked or combined by another owner than the one that produced it. | the brief |
| B4 | If the cap cannot be met, also after a merge, the work is held or refused with a reason. The cap is never widened. | the brief |
| B5 | Partitions may delay. Jobs finish once enough independent owners are reachable. | the brief |
| B6 | Dozens of placers that grant in parallel do not overspend one owner's budget. | the brief |
| B7 | A pause of 10% of machines for 90 s does not drain budgets until the job is infeasible. | the brief |
| B8 | A merge in mid-run is handled, even if the joint exposure is already over the cap. | the brief |
| B9 | No owner decrypts over 0.5% of a job's groups, even once. Attempts, retries, checks and combines all count. | the brief |
| B10 | Every grant is first charged, durably, to its owner's budget for the job. | the brief |
| B11 | Placement is verifiably random, so owners cannot pick or predict their pieces. | the brief |
| B12 | Fifty jobs of 3 million documents in 600,000 groups run at once, on 40,000 machines of 22,000 owners. | the brief |
| B13 | The system is in Go. Tests use up to 1,000 small nodes and a deterministic function. | the brief |

## C. Cap, budgets, merges and reruns

| ID | promise | page |
|---|---|---|
| C1 | No owner gets keys to more of an upload's groups than the cap, over all machines and runs. This assumes known owners, atomic conditional writes, and a witness or machines that prove a rollback. | guarantees.md |
| C2 | A key leaves only after its charge is durable, and the mark and any witness cover it. Nothing is refunded. | guarantees.md |
| C3 | If the cap cannot be met, the job is held or refused with the reason in numbers. Nothing raises a cap. | guarantees.md |
| C4 | No server's death, pause, isolation or restart breaks one of the ten main promises, nor does one ledger's wrong clock. | guarantees.md |
| C5 | A clean run has 4 different owners read each group: 2 with no combine, more with `--checks`. | guarantees.md |
| C6 | For 600,000 groups at 0.5%, 1,763 owners keep the limit at half the cap. With 803 to 1,762 it rises, and with fewer nothing is read. | guarantees.md |
| C7 | The limit never rises past a stated `--merge-margin`. | guarantees.md, scheduling.md |
| C8 | No overload or outage moves the limit. It rises only if the job could then finish, and comes down when owners need less. | guarantees.md, scheduling.md |
| C9 | `resume` raises a held job's limit to what reachable owners need. So does an hour in which none takes the work. | scheduling.md |
| C10 | During an upload an owner gets at most the limit's share of what has arrived. After an early end, one over the cap's share is an overrun. | guarantees.md |
| C11 | A merge is acknowledged once every shard and the store have it. Two enrollments are within the cap unless the limit has risen. | guarantees.md |
| C12 | An owner over the cap gets no further key. The job is held and lists the groups, and the overrun stays on record after `resume`. | guarantees.md |
| C13 | Ended jobs report overruns too. One across runs shows on each, even once the last is deleted. | guarantees.md |
| C14 | An upload has one live run, which deals nothing until it has every earlier charge. Deleting a run refunds none. | guarantees.md, architecture.md |
| C15 | A customer sends no text twice without `--fresh-budget`: from any profile or program, after `delete` or a restore, or in a race. | guarantees.md |
| C16 | A document that contains a sent text's letters is known under any ID, whatever its case, spacing, punctuation, escapes or encoding. | guarantees.md |
| C17 | What a job kept at home is not sent without `--send-kept`, nor a document with 95 letters of it in a row without `--send-copies-of`. | guarantees.md |
| C18 | Up to 64 copies of a text that are in no family share a group. `plan` and `submit` give the worst exposure in documents and bytes. | guarantees.md |
| C19 | A changed text is known by up to 16 of its rarest runs, at the page's three thresholds. Boilerplate does not count. | guarantees.md |
| C20 | Where an earlier list cannot tell, an equal ID counts as sent, until `--other-matter` names its job. | guarantees.md |
| C21 | A kept family is known by every name and ID that would join a row to it, even under `--no-families`. | guarantees.md |
| C22 | `--fresh-budget` without the customer's key stops at any other profile's job that kept something. | guarantees.md |
| C24 | Each cluster counts every owner's groups a second time, and withholds a reply that would pass the cap. | testing.md |
| C25 | `owners merge --dry-run` previews a merge. | operator.md |

No longer stated: C23.

## W. Who may read

| ID | promise | page |
|---|---|---|
| W1 | An owner who is excluded, or lacks a required tag, gets no key of the job or its reruns, even for a task that it holds. | guarantees.md |
| W3 | Owners who may not read do not count toward the limit. | scheduling.md |
| W4 | A tag has up to 40 ASCII letters, digits or `. _ : = -`. An enrollment has at most 16, and a job names up to 16 tags and 1,000 owners. | operator.md, reference.md |
| W5 | An owner who loses a tag gets no further key. What it read before stays allowed. | operator.md |
| W6 | A merged owner is excluded if any enrollment is, and has a tag only if all do. | guarantees.md |
| W7 | A forbidden reader whom a merge reveals is treated as an overrun, also in an ended job. No later tag lets it back into that run. | guarantees.md |
| W8 | A rerun keeps the conditions of all earlier runs. | customer.md |
| W9 | A batch that shares documents with a job must repeat its conditions, or pass `--wider-readers`. A login without the keys is held to all other profiles' jobs. | customer.md |
| W10 | Customers see tags and can confirm a name, but cannot list names. | customer.md, guarantees.md |
| W11 | For an ended job the tags at its end count, within 64 changes and 20,000 jobs. A tag taken from a running job's reader is no finding unless a key left afterwards. | guarantees.md |
| W12 | Each run answers by its own terms for who read it. | guarantees.md |
| W13 | If a run's record is lost, the others say `exposure_incomplete`, and `given` and `audit` exit with 7. | guarantees.md |
| W14 | `--register-lost`, a proven rollback and the proof of an old store each void all tags. | recovery.md |

No longer stated: W2.

## R. Results, independence and durability

| ID | promise | page |
|---|---|---|
| R1 | A task has at most one accepted result, which survives any crash and always reads the same, unless the shard's disks and its stored log are both lost. | guarantees.md |
| R2 | A result is accepted when two different owners agree, and is combined by owners who read none of its groups. | guarantees.md |
| R3 | A result that merged enrollments checked for each other keeps its bytes and is checked again. If it is overturned, the job is held. | guarantees.md |
| R4 | Ledgers with old, damaged or empty disks catch up from each other or from the store, and nothing is lost. | guarantees.md, recovery.md |
| R5 | That holds even if all ledgers go back in time. With no witness, dealing may then wait for a vouch. | guarantees.md, recovery.md |
| R6 | If ledgers and store go back together, a machine's stamp stops the cluster with `rolled_back`. A forged stamp stops nothing. | guarantees.md |
| R7 | With no witness, a cold start deals nothing until half of the last day's owners, or 256, have answered. A new upload waits a minute at most. | guarantees.md |
| R8 | A document on which the function fails fails alone, once one more owner agrees. A machine's own lack of time or memory is never a result. | guarantees.md |
| R9 | The summary is made from the rows, on the customer's machine. | guarantees.md |
| R10 | A large result is accepted once the store has it and two ledgers have synced it, or three of five, in two zones if there are any. | guarantees.md |
| R11 | A result's length is fixed beforehand, unless the module says that it varies: at most 1 MiB a document and 64 MiB a group. | guarantees.md, functions.md |
| R12 | `results` waits until a second ledger has read the job's archive. | operator.md |
| R13 | In a muster, an earlier upload also goes on after a minute with as many owners as it needs, or on a vouch. Newcomers and workers that could not save do not count. | guarantees.md |
| R14 | Logs that contradict each other prove a rollback, and so does a ledger that it spared. | guarantees.md |
| R15 | After a restore with no witness, reruns of earlier uploads wait for a vouch. | recovery.md |
| R16 | A watermark that the store lacks proves it old at any time, and cancels reruns that have begun. No later restore undoes that. | guarantees.md |
| R17 | Without `each`, a family that was split or run one by one has rows in doubt, marked `apart`, until `finish` or `rerun --failed`. | guarantees.md, functions.md |

No longer stated: R18.

## P. Progress, holds, scheduling and overload

| ID | promise | page |
|---|---|---|
| P1 | ⌈k × groups / limit⌉ + k − 1 owners finish a job, in any order of asking, while quorums, a placer, the store and any witness answer. | guarantees.md |
| P2 | A job is held at once if no reachable owner may take its work, or after 120 idle seconds. Its reason gives a number of owners that is enough. | scheduling.md |
| P3 | A hold outlasts its leader. A job is held once eight groups have failed, and more than have succeeded. | scheduling.md |
| P4 | No task is given up unless the customer asks. One is parked after 14 extra readers, or up to 60. | guarantees.md, scheduling.md |
| P5 | Customers divide the fleet's time by their shares, and one customer's jobs by weight. | scheduling.md |
| P6 | A job deals only to machines with its abilities, memory and data. | scheduling.md |
| P7 | An attempt is retried if its machine is barred, or silent for 120 s since it was due to write. A late result counts. The clocks stop with no placer or store. | scheduling.md |
| P8 | A gone machine's attempt goes first to its owner's other machines, at no read. Other copies come from one account of spare reads. | scheduling.md |
| P9 | A machine that scores 0.25 worse than the best quarter rests up to two minutes after each fault. A broken function rests nobody. | scheduling.md |
| P10 | An overload only slows a job. Copies for lateness take a hundredth of a read a group, and those of abandoned attempts as much again. | scheduling.md |
| P11 | At four times capacity, each machine has a turn within about ten minutes. | architecture.md |
| P12 | A repeated request draws nothing more, through any placer and under any leader. | architecture.md |
| P13 | If a placer shows a bid to every shard, each deals at most one task more than it asked for, and never above 128 held. | architecture.md |
| P14 | A frozen machine's bid lapses after 20 s to three minutes. | architecture.md |
| P15 | A machine leaves a placer only if that answers no ping, delivers no input, or is crowded and deals it nothing for minutes. | architecture.md |
| P16 | Long tasks on 40,000 machines that come and go take 1.17 times what their cores need, through a crash of every server. | README.md |
| P17 | `demo` runs a job at the 0.5% cap with only Go 1.26. `demo PATH --model` labels your own files. | README.md |
| P18 | A wait for input, a core or an upload does not count for an hour, or up to a day. A wait for the store to take a large result never counts. | scheduling.md |
| P19 | After that hour the task is dealt again only if the job can afford it. Otherwise the job is held. | scheduling.md |
| P21 | Jobs go on unless about 49 machines in 50 always fail. | known-issues.md |
| P23 | Attempts' clocks stop while the shard lacks the job's key. | scheduling.md |
| P24 | A little job goes first while its customer has had under three quarters of its share. Splitting a job gains nothing. | scheduling.md |
| P25 | A decided task is called off on every machine that has it, which is no fault. | scheduling.md |
| P26 | `status --why` says which rule bounds a running job. | scheduling.md |

No longer stated: P20, P22.

## A. Placement and audit

| ID | promise | page |
|---|---|---|
| A1 | An owner cannot choose its groups, and is charged before it sees a card. By timing, its chance of a chosen group is at most 2 × limit / groups. | guarantees.md |
| A2 | Two owners who time the window share at most twice the groups that one deck would give. | guarantees.md |
| A3 | Retries and combines go by lot. An owner's chance is at most 4 in the lot's size, or 5 for a combine, in one draw. | guarantees.md |
| A4 | `audit` works at any time. `verified` exits with 0, `failed` with 1, and `qualified` with 8, or 0 for a lost check alone. | guarantees.md |
| A5 | It checks signature, manifest, seed, history, draws, cap, readers, independence, procedure and results. | guarantees.md |
| A6 | Cards with unlikely many passes, frequent passes and short lists are findings that leave the verdict alone. | guarantees.md |
| A7 | `given` lists every document that one owner was given. `audit` takes several jobs. | customer.md |
| A8 | An audit covers all runs, and fails if a rerun dropped a charge or merge, or admitted a further reader. | guarantees.md |
| A9 | A change under a kept checkpoint fails the next audit and all later ones. So does a restore that loses or replaces audited history. | guarantees.md |
| A10 | Anyone can verify a bundle offline. It has no document, ID, owner's name, result or secret key. | guarantees.md |
| A11 | Only an ended job's bundle can be saved, of at most 2 GiB. | guarantees.md, reference.md |
| A13 | Each release's transcripts are checked by that release's rules. | guarantees.md |
| A14 | The verdict is `partial` if a finding could lie in what is missing. It exits with 7 for a gap between bundles or a possible forbidden reader. | guarantees.md |
| A15 | An ended job's results must be the bytes that were signed. | guarantees.md |

No longer stated: A12.

## S. Secrets, access and the threat model

| ID | promise | page |
|---|---|---|
| S1 | A minute after a job ends, nothing that servers keep opens its documents without the deposit key. After ten, nor does recorded traffic. | guarantees.md |
| S2 | A job's key is gone when `delete` succeeds. Those of refused submits, and of jobs that a restore ended, go too. | operator.md |
| S3 | If `keys/` is lost, jobs stop at their next change of leader, until it is back or `submit` or `rerun` is repeated. | recovery.md |
| S4 | File names and IDs leave the customer's machine only in a deposit. Servers cannot read the lists of sent documents, or test a guess against them. | guarantees.md |
| S5 | A volunteer cannot read another group, choose who checks it, or pass a result alone. | guarantees.md |
| S6 | A placer or the network sees no key, document, result or token, and cannot forge or swap a report or an input. | guarantees.md |
| S7 | The store cannot read documents or results, change them unnoticed, or forge a mark. A mirror cannot change data unnoticed. | guarantees.md |
| S8 | Another customer cannot see, read, cancel or audit your job, or spoil data that it shares. | guarantees.md |
| S9 | An operator's token sees and cancels every job, but opens no result or document. A reissued token gets no transcript. | guarantees.md |
| S10 | A reissue stops the old token at once, and the account keeps its jobs. A ledger's config can reissue the operator's. | operator.md |
| S11 | A suspension or revocation reaches all merged names. A suspended customer's jobs wait, and a revoked one's are cancelled. | operator.md |
| S12 | `placers revoke` shuts a placer out. | operator.md |
| S13 | Logs hold no secrets, and `capline` keeps them out of a crash's stacks. A stalled reader costs only lines past 4 MiB. | operator.md, guarantees.md |
| S15 | Ledgers overwrite an ended job's secret in memory, on Windows only with `GODEBUG=clobberfree=1`. | operator.md |

No longer stated: S14.

## O. The operator

| ID | promise | page |
|---|---|---|
| O1 | `init` contacts no server, and servers start in any order. Five ledgers survive two failures, and three survive one. | operator.md |
| O2 | `cluster status` exits with 0 only if nothing is wrong or under way. With `--config` it needs no placer or quorum. | operator.md |
| O3 | `/readyz` gives 200 when a server can work, and otherwise 503 and why. Alerts cover servers, store, backups, quotas and jobs. | operator.md |
| O4 | A ledger uses at most nine tenths of its memory. A job that does not fit is refused with 6. Three of 8 GiB admit 55 jobs of 600,000 groups. | operator.md |
| O5 | A job past a quota is refused with 6, and admitted jobs stay. The last tenth of the room is for customers under their share. | operator.md |
| O6 | With up to four mirrors, machines follow no redirect, and take from a placer what is missing or wrong. `fill-mirror` mends damaged files. | operator.md |
| O7 | Restarting, adding, removing and replacing servers works under load, one change at a time, and is safe to repeat. | operator.md |
| O8 | Machines move to an added placer within minutes, and try their first choice again at gaps of up to 3 minutes. | operator.md, reference.md |
| O9 | With three zones none holds a majority, and a change that would break that is refused. | operator.md |
| O10 | With no quorum, `cluster replace` moves a dead ledger's number. It exits with 6 unless a ledger that answers has all that was confirmed. | recovery.md |
| O11 | A ledger with a faulty processor, disk, network or clock hands over its leads within about a minute. One whose write fails exits. | recovery.md |
| O13 | `backup` works on a running cluster and is sealed. If some shards have no leader it saves the rest, and exits with 1. | recovery.md |
| O14 | Withdrawn: there is no salvage. See SL2. | CHANGELOG.md |
| O15 | A restored cluster never opens if the old one answers within 10 s. Otherwise it ends that one for good. | recovery.md |
| O16 | A restore keeps ended jobs. Running ones are cancelled with the results on record, and cannot be run again. | recovery.md |
| O17 | Acknowledged decisions and archived jobs outlast a restore from any backup. A number that a lost history may have given out needs its check. | guarantees.md |
| O18 | A restored cluster stays closed if the store is known to lack decisions. `--register-lost` keeps customers' accounts and records of what was sent. | recovery.md |
| O19 | Withdrawn: there is no rehearsal. See SL6. | CHANGELOG.md |
| O20 | This release opens all that earlier ones stored, and refuses unknown formats. Servers of different releases refuse each other. | formats.md |
| O21 | A worker of an earlier protocol is told to upgrade, and `machines list` marks it. | formats.md, operator.md |
| O22 | A ledger whose access to the store is faulty hands over within about a minute, and the status names it. | recovery.md |
| O23 | It leads again once it has been well for a while. | recovery.md |
| O24 | The same holds for a ledger whose network is faulty. | recovery.md |
| O25 | The same holds for a ledger whose processor or disk is faulty. | recovery.md |
| O26 | The status dials placers that nobody has reached for two minutes. | operator.md |
| O27 | A killed `backup` or `restore` can be repeated into the same folder. | recovery.md |
| O28 | `restore` exits with 5 if it cannot read the store, and with 6 if the witness shows that to be an old copy. | CHANGELOG.md |
| O29 | After a restore owners keep their numbers, and tokens, placers and volunteers carry on. | recovery.md |
| O30 | `cluster vouch` ends the wait within a minute. A false one lets an owner pass the cap unseen. | recovery.md |
| O32 | After all ledgers restart, a shard serves once a majority with sound disks is back. A first start needs all. | recovery.md |

No longer stated: O12, O31.

## X. Blob stores

| ID | promise | page |
|---|---|---|
| X1 | A store is a folder or a bucket, which clusters may share. A prefix may not have `//`, `.`, `..` or a backslash. | blob-stores.md |
| X2 | `try-store` is safe beside a cluster, and exits with 1 and the cause if the store does not suit. | blob-stores.md |
| X3 | A store is refused if it lacks a condition, takes one write a second, or will not delete a version. | blob-stores.md |
| X4 | A server never tries a second source of credentials, and takes up a replaced file. | blob-stores.md |
| X5 | The two printed policies are enough. A placer's reaches only jobs' input, and can replace or delete none. | blob-stores.md |
| X6 | A server that does not find the cluster's identity writes nothing. | recovery.md |
| X7 | Three idle ledgers write nothing, and read about 50 times a second. | blob-stores.md |
| X8 | While the store is down nothing is served, commands exit with 5, and machines keep their work. | recovery.md |
| X9 | A request with no progress for 10 s is given up. | blob-stores.md |
| X10 | Archives, large results, lists, charges, logs, marks and deletions that the store loses within ten minutes are written again. | blob-stores.md |
| X11 | The status names each job whose archive or large results are missing. | blob-stores.md |
| X12 | A deletion removes a job's blobs and their versions, or stays pending and names the missing right. | blob-stores.md, customer.md |
| X13 | A store can be moved with any tool between folders and buckets, while the servers are stopped. | blob-stores.md |
| X14 | On S3 placers share their caches. A false group is always noticed, and read again from the store. | blob-stores.md |
| X15 | A job whose input, module or key is lost stands still and names the store. | blob-stores.md, recovery.md |
| X16 | A submit, or its repeat, sends a lost manifest or a missing part of data again. | blob-stores.md |

No longer stated: X17.

## U. The customer's commands and the Go client

| ID | promise | page |
|---|---|---|
| U1 | A copy of a job's folder works on another machine. The same `submit` puts back anything but the secret. | customer.md |
| U2 | The operator sees a job's name, size and terms, but no file name or ID. | customer.md |
| U3 | The cap is 0.5% by default, and rounds down to whole groups. A bare `--cap` from 0.01 up is refused. | customer.md, reference.md |
| U4 | An owner is dealt half the cap, lifted as far as finishing needs. `--merge-margin k` holds the job rather than pass 1/k. | customer.md |
| U5 | Caps of 0.5%, 5%, 50% and 100% need 401, 41, 5 and 2 owners for a model, and 803, 83, 11 and 4 with combines. | customer.md |
| U6 | `plan` gives the exact number of owners and the smallest cap, leaving out owners with too little memory. | customer.md |
| U7 | A family that is too large is refused, unless `--large-families` says `split`, `local` or `accept`. | customer.md |
| U8 | `--require` and `--exclude` may be repeated, and the audit checks them. | customer.md |
| U9 | Groups are shuffled, and their lengths show only to within 6 to 12%. | customer.md |
| U10 | The same `submit` carries on a broken upload. After 7 days the job is cancelled. | customer.md |
| U11 | A rerun uploads only its function. One for which owners have no room is held before it reads anything. | customer.md |
| U12 | A repeated `rerun` returns the run that exists. `--failed` needs the job's fields, and keeps sound labels. | customer.md |
| U13 | `given` and `audit` also take a matter's name. | customer.md |
| U14 | A sent document is recognised by its text, under any name or format, from any profile, and after `delete`. | customer.md |
| U15 | The same documents and terms give the existing job. Other terms, or sent documents among new ones, are refused. So is one of two racing submits. | customer.md |
| U16 | `--only-new` sends the new documents, and runs copies at home. Those of a job that ended unread can be sent again. | customer.md |
| U17 | `--fresh-budget` sends all but kept documents, and is safe to repeat until it has exited with 0. | customer.md |
| U18 | A token without the customer's key submits only with `--fresh-budget`. `login --share` gives the key, and puts lost lists back. | customer.md |
| U19 | `status` gives progress and time left. `--follow` outlasts any outage, and Ctrl-C stops only the following. | customer.md |
| U20 | Each of the five holds has the remedy that the page lists. | customer.md |
| U21 | `cancel` keeps the results so far. `delete` removes documents, results, transcript and deposit, and is repeated after exit code 5. | customer.md |
| U22 | Every document has one row, in the input's order. A `problem` makes the exit code 7, also of `--wait` and `--follow`. | customer.md |
| U23 | Volunteers' combines are only compared with the summary. | customer.md |
| U24 | An output file appears only when whole, and never replaces the input. Without `--overwrite` it replaces only an empty file or the profile's own. | customer.md |
| U25 | CSV and TSV guard formulas with an apostrophe, and change no ID unasked. JSON Lines changes nothing. | customer.md |
| U26 | Parquet's fields have the declared type, or one that holds all values. IDs are integers if the input's were. | customer.md |
| U27 | `results` takes several jobs with the same fields. DAT refuses a row with `þ`, `®` or U+0014. | customer.md |
| U28 | `--since` gives each row once, and a cursor can be reused. If given rows have changed, the last read says `stale` and exits with 7. | customer.md |
| U29 | `finish` runs at home each group that lacks a sound label, refuses a changed document, and changes no sound label. | customer.md |
| U30 | `--json` gives results and errors as JSON. Without it `submit` prints only the job's ID. | customer.md |
| U31 | Exit codes: 1 failed, 2 bad input with nothing changed, 3 denied, 4 not found, 5 safe to retry, 6 refused or held, 7 incomplete, 8 over the cap, 9 time limit, 130 interrupted. | reference.md |
| U32 | Flags have the listed ranges, and override variables. A decimal comma is refused. | reference.md |
| U34 | In Go, `Submit` keeps the command's budget, and returns `*AlreadySent` for sent documents. | customer.md |
| U38 | Without `each`, a batch that changes a family and lacks some of it exits with 6. | customer.md |
| U39 | A row that was not made from its family's present members and texts is `outdated`. | customer.md |
| U40 | If the store has lost the results, `finish` makes all rows, which give way once those are back. | customer.md |
| U42 | In Go, any group counts as a family unless `NoFamilies` is set. | customer.md |
| U43 | `given` exits with 7 if part of the record is lost. | reference.md |
| U44 | `-o`, `audit --save` and `--model` take an `s3://` URL. | customer.md |

No longer stated: U33, U35, U36, U37, U41.

## I. Input files

| ID | promise | page |
|---|---|---|
| I1 | The format is recognised by content. Everything is checked before any upload, and the command says how it read the input. | inputs.md |
| I2 | Where the rows allow a second reading nothing is run, and the message names the flag for each. | inputs.md |
| I3 | Each file of a folder is a document, with its path as ID. Hidden files and leftovers are skipped and counted. | inputs.md |
| I4 | JSON Lines, mbox and ZIP in a folder are read as their documents. Binary files are refused unless the function takes bytes or extracted text. | inputs.md |
| I5 | What Capline itself wrote is named and left out, unless it is reshaped or `--is-document` names it. | inputs.md |
| I6 | DAT and files with commas, tabs, semicolons or pipes are read, under up to 30 title rows. Joined exports each have their own header. | inputs.md |
| I7 | Spaces around an ID, family or path are dropped, and DAT's `®` is a line break. | inputs.md |
| I8 | In JSON Lines, dots name inner keys, and `null` and `NaN` are empty. | inputs.md |
| I9 | Parquet may be a file or parts. A named index and partitions count as columns. | inputs.md |
| I10 | LZO, Spark's `lz4` and a value with no exact text are refused. | inputs.md |
| I11 | An object, a prefix or standard input is read in any format. The host's role is used only on request. | inputs.md |
| I12 | Columns match whatever their case, spaces and punctuation. A row with both text and path is an error. | inputs.md |
| I13 | Families are never guessed from values. With other filled columns and no family column it asks, except under `each` for a file that is no DAT. | inputs.md |
| I14 | A path or link that leads outside the table's folder and any `--root` is refused. | inputs.md |
| I15 | Text reaches the function as UTF-8, and no encoding is guessed from the words. | inputs.md |
| I16 | A family is one group, however far apart its rows are. Other documents go five to a group. | inputs.md |
| I17 | `submit` takes about 380 MiB for 3 million documents in JSON Lines, and up to 430 MiB more for the largest. | reference.md |
| I18 | Over 100 million documents, a group over 2,048 or 64 MiB, an ID over 1,024 bytes or a row over 128 MiB is refused before upload. | reference.md |

## F. Functions and the sandbox

| ID | promise | page |
|---|---|---|
| F1 | The built-in classifier picks one of six labels, and `examples/topics` builds with the page's command. | functions.md |
| F2 | Two owners' outputs must match byte for byte. | functions.md |
| F3 | Commands and reactors both run, and nothing passes between calls. A function never gets an ID. | functions.md |
| F4 | A label has 1 to 255 bytes of UTF-8 with no control characters, and a row up to 32 fields. | functions.md, reference.md |
| F5 | A module has up to 32 MiB, data 32 GiB and parameters 32 KiB. A call has 256 MiB and 60 s by default. | reference.md |
| F6 | A large file of data is stored once for all jobs, and nothing is dealt until enough owners have it. | functions.md |
| F7 | `read_data` gives a reactor up to 1 GiB outside `--function-memory`. A rerun keeps the data unless it names another file or function. | functions.md |
| F8 | Parameters are sealed, and are refused if they share about 200 letters with a document or contain a short one. | functions.md |
| F9 | A result is padded to 5 + `summary_bytes` + (3 + `result_bytes`) a document, up to 16 KiB. | functions.md |
| F10 | Large results count toward the quota at their declared size while the job runs, and at their real size afterwards. | functions.md |
| F11 | If a group's call fails its documents are run one by one, and only those that fail alone get a `problem`. | functions.md |
| F12 | Passing `--function-time` is never a result. The group is tried elsewhere, and parked in the end. | functions.md |
| F13 | Modules have no files, sockets or environment. Clocks are fake, and random bytes repeat. | functions.md |
| F14 | A volunteer's sandbox serves one job. On Linux, seccomp bars files, sockets, and starting or signalling processes. | functions.md |
| F15 | Up to 64 groups run both compiled and interpreted, and a difference refuses the module. | functions.md |
| F17 | `run` must print one line a document, and the summary that `summarize` makes of those. | functions.md |

No longer stated: F16, F18.

## M. Models and tensors

| ID | promise | page |
|---|---|---|
| M1 | A model is converted once, with no GPU, and named with `--model`. | models.md |
| M2 | `classify` and `embed` take five kinds of BERT. `prompt` takes Llama, Mistral, Qwen 2 to 3 and SmolLM 1 to 3. | models.md |
| M3 | `finish` and `rerun --failed` refuse to mix two models' embeddings. | models.md |
| M4 | `truncated` says whether a model read only the beginning. It never looks past 1 MiB. | models.md |
| M5 | A prompt has 2 to 64 labels. `reason` is one line within 48 tokens and 256 bytes. | models.md |
| M6 | Special tokens in a document are plain text. Where the template's marks are plain text too, a document with one fails. | models.md |
| M7 | The converter keeps a file only if nine samples give the same tokens, and cosines of 0.995 or scores within 0.04 on average and 0.15 at worst. | models.md |
| M8 | It runs none of a model's code, and refuses by name what it does not know in full. | models.md |
| M9 | Tensor operations give the same bits on every machine, for good, and no NaN. | functions.md |
| M10 | A wrong argument crashes the call, and names the rule. | functions.md |
| M11 | Such jobs go only to machines with AVX2 and FMA, or arm64's dot product. A customer's machine falls back, with the same results. | functions.md |
| M13 | On one core MiniLM takes 14 to 16 ms for 256 tokens, and SmolLM2-135M about 235 ms for 512. | performance.md |
| M14 | The tokenizer is that of `tokenizer.json`, and a template's date is that of the conversion. | models.md |
| M15 | Under `each`, up to eight documents go through the weights together. Each has its own sandbox and time limit, and fails alone. | functions.md |

No longer stated: M12.

## Y. Python

| ID | promise | page |
|---|---|---|
| Y1 | The page's example runs: `submit`, results as an Arrow table that joins on `id`, and `audit().verified`. | python.md |
| Y2 | Documents may be a pandas, Polars, Arrow or DuckDB table, a dict, a path or a URL. IDs are all strings or all 64-bit integers. | python.md |
| Y3 | Any other keyword is the command's flag, and a list repeats it. | python.md |
| Y4 | A model is converted once into the cache, so a repeated `submit` finds its job. | python.md |
| Y5 | `wait` returns the job once every result is sound. `capline.job` opens one again. | python.md |
| Y6 | Ctrl-C raises `KeyboardInterrupt`, and the job goes on. | python.md |
| Y7 | Exit codes 1 to 9 each raise their own `capline.Error`. | python.md |
| Y9 | `results(since=...)` has the next cursor in the schema's metadata. `rerun(failed=True)` returns the same job if nothing is left. | python.md |

No longer stated: Y8.

## V. The volunteer's worker

| ID | promise | page |
|---|---|---|
| V1 | An invitation is needed once, and flags are remembered. The worker only dials out, and needs no administrator's rights. | volunteer.md |
| V2 | It uses `ALL_PROXY` or `HTTPS_PROXY`, except for `NO_PROXY`, and never goes round a proxy that fails. | volunteer.md |
| V3 | It keeps to `--cores` and `--memory`, to three quarters of a cgroup's memory, and on Linux to a limit on threads. | volunteer.md |
| V4 | It keeps to `--disk`, dropping what was used longest ago, and to `--download-rate`. | volunteer.md |
| V5 | It runs at a low priority, and rests outside `--hours` and on battery. | volunteer.md |
| V6 | A model that changes silently on disk is noticed within an hour. | known-issues.md |
| V7 | Steering commands also work while it is stopped. Ctrl-C gives the work 10 s, and a second stops at once. | volunteer.md |
| V8 | `leave` gives work back, and erases identity, saved work and models. With the cluster away or the owner suspended it only stops. | volunteer.md |
| V9 | After a crash or outage it takes up the same tasks from saved work, at no new charge. | volunteer.md |
| V10 | `status` tells `connecting`, `idle`, `fetching`, `resting`, `unable`, `outdated` and `suspended` apart. | volunteer.md |
| V11 | `pause` freezes the work within a second, outlasts a restart, and takes `--for`. | volunteer.md, CHANGELOG.md |
| V12 | Documents are opened only in memory. | volunteer.md |
| V13 | Saved work is sealed under a key that is never stored, and is deleted when its task closes. | volunteer.md |
| V15 | It uses only the whole cores that other programs leave, and yields within about a second. So does `--when-idle` at your return. | volunteer.md |
| V16 | `worker set` changes a setting while it runs. `worker install` starts it with the machine, and `uninstall` undoes that. | volunteer.md |

No longer stated: V14.

## K. The console

| ID | promise | page |
|---|---|---|
| K1 | Without a certificate it listens only on loopback. Visitors log in with their own tokens. | operator.md |
| K2 | A customer sees its own jobs and usage. Only an operator sees the fleet and the servers. | operator.md |
| K3 | `/jobs/` takes an ID or a name, and shows progress, holds, exposure and the commands that would help. | operator.md |
| K4 | Jobs are marked *in doubt* and *incomplete*. | operator.md |
| K6 | A page that cannot be updated turns grey. With no quorum an operator can still see the servers. | operator.md |
| K7 | It only reads, and sees no document or secret. Sessions last 12 hours: 8 a token, and 4,096 in all. | operator.md, reference.md |

No longer stated: K5, K8.

## G. Upgrading

| ID | promise | page |
|---|---|---|
| G1 | Workers of the release go on working. Earlier ones are turned away until they are upgraded. | CHANGELOG.md |
| G2 | Placers are accounts, and editing `placer_token_hashes` has no effect. | CHANGELOG.md |
| G3 | An earlier salvage restores as any backup, so its jobs end. | CHANGELOG.md |
| G5 | A reissued token gets no transcript, unless all the account's jobs are from `59ac79b` or earlier. | guarantees.md |
| G7 | Repeating an earlier job's submit lists it anew, and sends nothing that was read. | CHANGELOG.md |
| G8 | `login --share` brings in what an earlier profile kept at home. | CHANGELOG.md |
| G10 | Modules' results from before `c84e5ac0` may be wrong, which `try` or `rerun` shows. | CHANGELOG.md |
| G11 | Withdrawn: there is no way back. | CHANGELOG.md |
| G13 | `submit` asks for `--same-matter` or `--other-matter` where it cannot tell whether a batch continues a job. | customer.md |
| G14 | `results` says if a job of `c84e5ac0` or earlier cannot mark families that ran apart. | CHANGELOG.md |
| G15 | A repeated `submit` finds an earlier job that gave a model raw mail. Earlier converted files give the same bytes. | CHANGELOG.md |
| G16 | The upgrade is one-way, takes one step from any release, and running jobs go on. | CHANGELOG.md |

No longer stated: G4, G6, G9, G12, G17.

## L. Limits

| ID | promise | page |
|---|---|---|
| L1 | A job has at most 20 million groups and 262,144 packs, a manifest 32 MiB, and a name 200 bytes. | reference.md |
| L2 | An upload's list takes 150 to 330 bytes a document, and at most 6,600 MiB. | reference.md |
| L3 | A ticket lasts 24 hours and is renewed. An abandoned upload ends after 7 days in which the cluster runs. | reference.md |
| L4 | A cluster has 3 to 64 ledgers, and up to 2,048 placers. | reference.md |
| L5 | An invitation has 100,000 machines, and a placer up to 200,000. A full one sends machines on. | reference.md |
| L6 | 10,000 jobs may be open, counting each slice, with 30 million groups on each shard. | reference.md |
| L7 | A call has 2 MiB. A ledger takes 8,192 at once, and 1,024 of one account. | reference.md |
| L8 | Large replies take 128 to 512 MiB of a ledger, and a quarter of that for one account. One that is unread for 20 s is dropped. | reference.md |
| L9 | About 130,000 requests wait at a shard, and machines repeat the rest. | reference.md |
| L10 | A request has 64 reports, and a machine is slowed past 2,000 frames a second. | reference.md |
| L11 | A machine holds one task a core and up to eight seconds more: at most 16 a core, and 128 at a shard. | scheduling.md, reference.md |
| L12 | A result is reported within 5 s. A holder of tasks writes every 9 s to 10 minutes. | reference.md |
| L13 | A task whose input cannot be read is given back after 2 minutes, or kept while the store is at fault. | reference.md |
| L14 | A shard stops granting after 10 s without the directory. Certificates last 24 hours, and are renewed hourly. | reference.md |
| L15 | A job reserves what the page's table says. Reservations take at most 70% of a ledger's memory, and the largest counts twice. | operator.md |
| L16 | Past 80%, jobs that outgrew their reservations go on one at a time. | operator.md |
| L17 | A ledger needs about 2 KB a machine, and 1.5 GiB or 15% for ended jobs. | operator.md, reference.md |
| L18 | No shard moves to a ledger that lacks the memory for its jobs. | operator.md |
| L26 | Uploads take 73 MiB of a placer, and slow ones 1 GiB of nameless files. | reference.md |
| L27 | A placer's cache takes up to half of its memory by default. | blob-stores.md |
| L28 | In an overload the servers deal only what they can deliver, and other machines wait in silence. Every queue is bounded. | architecture.md |
| L29 | If the store is slow at one placer, its machines get the same tasks through another, at no new charge. | recovery.md |
| L30 | Repeats of slow requests add at most half to the store's load. A busy shard writes about five times a second. | blob-stores.md |
| L33 | Arriving results take up to 16 GiB of a ledger's disk, and wait when it runs short. | blob-stores.md |
| L34 | On a full store, decisions are in force but exit with 5. Deleting only the last rerun can need room. | recovery.md, customer.md |
| L35 | A worker whose disk is full still runs, and does unsaved work again. | volunteer.md |
| L36 | A machine needs memory for twice a group's large result, or five times without `each`. | functions.md |
| L37 | A worker keeps 256 compiled modules within `--memory`, and commands keep 8. | reference.md |
| L38 | A module has at most 4 tables and 4,194,304 locals. A cluster hands out 64 files of data at once. | reference.md |
| L39 | Lines that would take over 256 MiB in all go to the store. A combine has 128 bytes a group. | functions.md |
| L40 | A window has at least 2,048 cards, within 32 MiB. A lot has the last 4,096 owners to draw. | scheduling.md, guarantees.md |
| L41 | An input that is copied may need twice its size in `TMPDIR`, and large results twice theirs in the job's folder. | inputs.md, customer.md |
| L42 | A scrape of the directory's leader can take 5 s. The demo has at most 20,000 owners. | operator.md, reference.md |
| L43 | A server keeps 8,192 silent or idle connections, and the oldest make way for new ones. | reference.md |

No longer stated: L19, L20, L21, L22, L23, L24, L25, L31, L32.

## D. Drills and measured figures

| ID | promise | page |
|---|---|---|
| D1 | `capline drill` exits with 0 only if every promise held, 1 if one failed, and 2 for a file that is wrong or too large. | testing.md |
| D2 | Each known issue that has a name, and each limit of the model, has a test that shows it. | known-issues.md, guarantees.md |
| D3 | `real-fleet` takes 225 to 227 s over a floor of 189, and at most 4.019 reads a group. | performance.md |
| D5 | A quarter of a million machines took 1.30 and 1.36 times their floor, half a million 1.66, and a million 2.21 at an earlier commit. | performance.md |
| D8 | MiniLM runs at about 1.4 times the speed of ONNX Runtime's 8-bit build, and SmolLM2 at 1.8 times. | README.md |
| D9 | One job of ten million groups takes 0.57 of the release's time, from `submit` to a verified audit. | performance.md |

No longer stated: D4, D6, D7.

## SL. The stored log

| ID | promise | page |
|---|---|---|
| SL1 | Nothing is confirmed until most of the log's ledgers have synced it and the mark covers it. The store has the entries too, or the status says so. | guarantees.md, blob-stores.md |
| SL2 | If every disk is lost, ledgers on empty folders catch up from the store, and jobs go on. | recovery.md, operator.md |
| SL3 | Ledgers write lost logs and marks again. A leader looks for holes every 10 s, and the status names the log until it is mended. | blob-stores.md, recovery.md |
| SL4 | The stored log is sealed and has no document. It needs room for about eleven minutes. | blob-stores.md |
| SL5 | A restore takes each log as far as the backup or the store has it, and may name a store in place of a backup. | recovery.md |
| SL6 | `verify` checks a backup, or a store's logs, offline, and writes nothing. | recovery.md |
| SL7 | After a mending that no witness could check, nothing is dealt until machines are heard and the operator vouches. | guarantees.md |

## WI. The witness

| ID | promise | page |
|---|---|---|
| WI1 | If ledgers and store go back together, the cluster stops before it answers a call. | operator.md, guarantees.md |
| WI2 | Every commit waits for the witness, which holds no data. Nothing is served while it is down. | operator.md |
| WI3 | With one, jobs go on by themselves after a cold start, the loss of every disk, or a lost mark. | operator.md |
| WI4 | Ledgers on several hosts must choose one or say `none`, and the cluster is not whole until then. | operator.md |
| WI5 | It may not lie in the store or a ledger's folder. Across hosts it may not be a folder, in the store's bucket, or on a ledger's host. | operator.md |
| WI6 | It can be set, replaced or dropped under load. A former one stops a cluster that goes back to its time. | operator.md |
| WI7 | With an empty one calls are answered, but nothing is dealt until a vouch. | recovery.md |

## SC. Slices

| ID | promise | page |
|---|---|---|
| SC1 | Slices' shares sum to at most the cap, and every promise holds for the whole job. | guarantees.md |
| SC2 | A job gets one for each 500,000 groups and 2,000 machines, whichever is fewer, up to 32, and fewer if it would need more owners. | operator.md, reference.md |
| SC3 | The customer sees one job, with rows in one order, and an audit covers all slices. | architecture.md, guarantees.md |
| SC4 | An owner whom a merge puts over its share of the cap in any slice gets no further key of any. Only a total over the cap, or a forbidden reader, holds the job. | guarantees.md |
| SC5 | After a merge nothing is dealt until every slice has been read. Slices finish together, so all get its further checks. | guarantees.md |
| SC6 | Slices are opened and deleted in one command. If one is held the others wait, and if one is cancelled so are all. | architecture.md |

## RO. Rotation

| ID | promise | page |
|---|---|---|
| RO1 | Afterwards no earlier config can call, join, forge a stamp, or open a log, archive, job's key or backup written since. | guarantees.md |
| RO2 | Earlier tokens fail with exit code 3, except owners' invitations. | guarantees.md, recovery.md |
| RO3 | Nothing confirmed is lost wherever the command is cut off, and it can be repeated with the same folder. | guarantees.md, recovery.md |
| RO4 | Accounts, merges, tags, lists, archives, usage and running jobs carry on. | recovery.md |
| RO5 | A worker follows by itself through up to 16 rotations, and is then safe from every earlier secret. | recovery.md |
| RO6 | The new config opens earlier backups, and only the new tokens work after such a restore. A server may skip a rotation. | recovery.md |
| RO7 | A thief keeps what the page lists, and cannot make a worker run another program. | guarantees.md |

## DE. Deposits

| ID | promise | page |
|---|---|---|
| DE1 | A profile with the deposit key deposits each new job's folder before the job opens. No other profile does. | guarantees.md |
| DE2 | The shared login is all that a customer must keep: any profile fetches the folder by itself. | customer.md |
| DE3 | Servers and the operator open none of a deposit, even with a reissued token. A changed, cut or swapped entry is refused. | guarantees.md |
| DE4 | Kept documents' texts are never deposited, and their rows only with `--kept-rows`. | customer.md |
| DE5 | Profiles that carry one upload on seal the same contents, and get no further budget. | guarantees.md |
| DE6 | A key is replaced in one write. The cluster then refuses the old one, and removes what it sealed. | guarantees.md |
| DE7 | A restore keeps a deposit, and it goes with its job. `deposit JOB` adds an earlier job, or mends a damaged one. | guarantees.md, customer.md |

## MA. Matters

| ID | promise | page |
|---|---|---|
| MA1 | `status`, `results`, `rerun`, `audit` and `given` take a matter's name, which the operator cannot see. | customer.md |
| MA2 | A batch may have only new documents or the whole export, and `results` has one row for each document. | customer.md |
| MA3 | A row is sound only if it was made from its family's present members and texts, whichever profile sent which batch. | guarantees.md |
| MA4 | A copy takes an earlier row only under `each`, for the same bytes, module, data and parameters. Other changed documents run at home. | guarantees.md, customer.md |
| MA5 | `submit` sends nothing and exits with 6 in the five listed cases, such as restamped texts or reused IDs. | customer.md |
| MA6 | After a batch is deleted, `results` exits with 7 until its documents are submitted again. | customer.md |
| MA7 | Of two racing batches with different texts under one ID, one exits with 6. | customer.md |
| MA8 | A matter has one cursor, which also serves for later batches. | customer.md |

## NF. Native files

| ID | promise | page |
|---|---|---|
| NF1 | Text is extracted before sealing from mail, mbox, PDF, DOCX, DOC, XLSX, PPTX, HTML and ZIP, with comments, notes and hidden sheets as listed. | inputs.md |
| NF2 | Each attachment or embedded file gets a row in its parent's family. | inputs.md |
| NF3 | A file that is scanned, encrypted, damaged, of an unread kind or past a limit gets an `unreadable` row. The others go on, and the exit code is 7. | inputs.md |
| NF4 | Extraction keeps to the listed limits of size, depth, memory and time. PDFium has no access to files. | inputs.md |
| NF5 | A file counts as sent both raw and extracted, and a PDF or Office file also by its hash. | guarantees.md |

## FI. Fields, windows and validation

| ID | promise | page |
|---|---|---|
| FI1 | One run answers several typed questions, and spends the cap once. No field sees another's question or answer. | models.md |
| FI2 | Each value is valid for its type, a `quote` is in the document letter for letter, and owners agree on every byte. | models.md |
| FI3 | A flat JSON Schema or a Pydantic model may give the fields. Inner objects and constraints are refused. | models.md |
| FI4 | With fields, a document that does not fit fails as `too long`, unless `long` says otherwise. | models.md |
| FI5 | `"long": "windows"` reads it whole, within `max_windows` and 1 MiB, and `wins` chooses the answer. | models.md |
| FI6 | `--include-column` seals a column under the cap. `--carry` copies one into the rows, and it never leaves your machine. | models.md |
| FI7 | `--truth` gives recall, precision and elusion with exact 95% intervals. A seed draws the same IDs from any order or format. | models.md |

## US. Usage

| ID | promise | page |
|---|---|---|
| US1 | Each ended job's work is recorded for its customer and each owner, and outlasts `delete` and a restore. | operator.md |
| US2 | Figures follow from the manifest and the transcript. Customers' and owners' totals of `results` are equal. | operator.md |
| US3 | Failed, undecided and late work counts for nobody. A merge changes no ended job's figures, and a job that a restore cancelled counts once. | operator.md |
| US4 | A record names the customer, and no job or document. | operator.md |

## UP. Workers' updates

| ID | promise | page |
|---|---|---|
| UP1 | A worker takes only a newer release that is signed with its volunteer's key. No server can make it run another program. | volunteer.md, operator.md |
| UP2 | It keeps the old program if the new one cannot connect, and keeps its tasks either way. `status` says why an update was refused. | volunteer.md |
| UP3 | `--auto-update` asks about every hour, waits during a pause or rest, and backs off to once a day. | volunteer.md |
| UP4 | A worker that is turned away for its protocol can still update. The cluster sends at most 50 MiB a second. | operator.md |
| UP5 | A download can be checked with OpenSSH against `SHA256SUMS.sig`. | volunteer.md |

## GP. GPUs

| ID | promise | page |
|---|---|---|
| GP1 | `--gpu` needs Linux on x86-64 and compute capability 7.5, and is otherwise refused with the reason. It has never run on a real GPU. | volunteer.md |
| GP2 | A GPU gives the same bits as a processor. Samples are compared before a job and in every batch, and a difference gives the tasks back. | volunteer.md |
| GP3 | It keeps to `--gpu-memory` and `--gpu-share`, and is freed on a pause, after 10 idle seconds, or when others use over a fifth. | volunteer.md |
| GP4 | Customers' code never gets the device, and the GPU's processes get no key. The processors do any job that it declines. | volunteer.md |

## BU. Bulk commands

| ID | promise | page |
|---|---|---|
| BU1 | `tag`, `untag`, `suspend`, `unsuspend`, `revoke` and `merge` take effect for all of their names or for none, and are repeated after exit code 5. | operator.md |
| BU2 | `invite` and `owners reissue` that stop part way print every token that may be in force, and say which names are done. | operator.md |
| BU3 | A repeated `invite` from the same profile makes the missing accounts, and prints only their tokens. | operator.md |
| BU4 | A malformed name stops `owners reissue` before any change. One that is unknown or in use does not stop the others. | CHANGELOG.md, operator.md |
| BU5 | One merge has up to 5,000 names. | reference.md |

## LR. Long replies

| ID | promise | page |
|---|---|---|
| LR1 | A reply of over 4 MiB comes in pages, which the clients join, so no method fails for its reply's size. | formats.md, reference.md |
| LR2 | A call that does not say `paged` gets the final error `too_large` past 64 MiB. | formats.md |
| LR3 | Loading an archive applies all later merges in about one pass. | architecture.md |

## Promises that have gained an exception

Each of these is a known bug until it has ended in one of three ways:

1. It is fixed, with a test that fails without the fix.
2. No fix is possible. That takes a test with two cases that look the same and have different right answers, and the reason why a refusal would stop ordinary use.
3. An earlier release never wrote the record. That takes a step in the changelog, and a plain word from the command wherever it can tell.

A warning, an option, a lower limit or a weaker promise is none of these. The last column says only what the documents claim, since no test was read. The worst come first.

| ID | at the release | today's exception | page | ended? |
|---|---|---|---|---|
| U16, C19 | About one new document in a thousand could count as sent. | "Up to 6% of new mail from other threads counts as sent" | guarantees | no, and it has no row |
| U21, X12 | `delete` removed results and transcript. | "Sealed results and transcripts stay in the stored logs for up to 12 minutes, or 20 in a shard of 1 GiB" | guarantees | no, and it has no row |
| S1 | Nothing that servers keep opened an ended job. | "without the customer's deposit key" | guarantees | no. `login --share`, which colleagues need, turns deposits on |
| S4, U2 | File names and IDs never left the machine. | "leave the customer's machine only in a deposit" | guarantees | no. They are sealed there |
| U22 | A sound row never changed. The words are gone. | "A new row replaces any earlier one under its ID" | customer | no. It is how matters work |
| U22, U39 | Any `problem` gave 7, also under `--wait`. | "`--wait` and `--follow` do not report such rows" | customer | no, and it has no row |
| B5, P1 | Progress needed quorums, a placer and the store. | "nothing is served, not even reads, while the store or the witness is down" | guarantees | no. It is the witness's price |
| B5, P1 | The formula's owners were enough. | "is shut out of that run, even if the limit then rises, so the job may need one more owner" | guarantees | no, and it has no row |
| B5, P1 | A job needed its one shard. | "That job needs all of its shards for its status, after each election of the directory, and after each merge" | operator | no |
| O14 | A salvage kept jobs running, under new ledgers. | "If every address of a shard is gone, its jobs go on only if its DNS names can be pointed at new hosts" | changelog | no, and it has no row |
| R15, O16 | Machines could free reruns after a restore. | "After a restore with no witness, reruns of earlier uploads wait for `capline cluster vouch`. A submit that comes first is stopped once" | changelog | no, and it has no row |
| O19 | A rehearsal read and audited real jobs. | `verify` "reads no archive", and "Never restore in order to try a backup" | recovery | no |
| O17 | No number was given twice, but for a rare known issue. | "An owner's or machine's number that a lost history may have given out shuts nobody out without its check" | guarantees | no: `restored-machine-skips-the-gap` |
| C15, C16, C17, F8 | The release's own lists knew changed copies. | "a changed copy of their documents, a reply to what they kept, or parameters that quote a part of it can pass" | changelog | claims the third way |
| U16 | New notices that differed only in numbers counted as sent. | "New notices of common forms may then count as sent, where loose ones would not" | known issues | no: `attached-notices-count-as-sent` |
| C17 | A passage was passed over if 32 replies had it. | "or eight that are over a quarter of their batch or of which three do not mark it as quoted" | guarantees | claims the second way. The rule is otherwise wider now |
| C18 | Stamps in lower case spread copies. | "or a stamp of over a third of the text" | guarantees | claims the second way |
| I2 | A row vanished between quotes only under two conditions. | "A row between two bare quotes joins the text above" | guarantees | claims the second way |
| W7 | A merged owner had a tag only if all enrollments did. | "An enrollment that was made after the owner's last chance of a key may lack the tags that the owner has lost since" | guarantees | it excuses a false finding |
| W11 | A tag taken after a job's end made no finding. | "The loss of a tag before the upgrade has no date, so it still makes a finding in a merge" | changelog | claims the third way |
| U11 | A rerun took any function. | "`rerun --model` is refused for a job that sent raw mail" | changelog | no. The remedy costs a fresh budget, or runs at home |
| U10 | The same `submit` carried on an upload. | "On a link that drops before it has carried a whole list, the job never opens" | known issues | no: `broken-off-list-starts-over` |
| P7, P18 | Under `each`, the time limit counted for each document. | "A family that takes longer is then dealt again, which spends reads" | known issues | no: `family-of-hours-holds-its-job` |
| P7, L12 | A holder of tasks wrote every 9 s. | "every 9 s to 10 minutes" | reference | no. The 120 s of silence now start after that |
| O2 | The status gave 0 only if nothing was wrong. | "If a bucket refuses them documents, or those are missing, only the job's status says so" | known issues | no: `unreadable-documents-leave-the-cluster-whole` |
| O22, O24 | A faulty leader mostly gave way within 10 s. | "within seconds or at most about a minute" | recovery | no. The figures left the page |
| U27 | Batches made one file, with families' names. | "`results --with family` gives the document's earlier family again" | known issues | no: `deleted-batch-takes-its-family-names` |
| U27 | The same. | "`submit` does not check that a batch has the fields of its matter" | known issues | no: `matter-takes-a-batch-with-other-fields` |
| U28 | A read passed once over the earlier run. | "reads all of the earlier run for each 500,000 new rows or fewer" | known issues | no: `since-rereads-the-earlier-run` |
| U28 | A cursor went on to the end. | "Do the same if a Parquet file refuses a value" | customer | no. It replaces a known issue of types |
| U29 | No cost was stated. | "its time grows with the square of the job" | known issues | no: `finish-rereads-a-held-jobs-rows` |
| U27, U16 | No cost was stated. | "reads, hashes and loads their one model for each of them", and "Disk and memory are the batches times the matter" | known issues | no: two rows |
| A10 | Anyone could verify a bundle in full. | "a matter's ZIP file is verified in groups only, and its report is not signed" | guarantees | no |
| Y2, Y5 | Integer IDs stayed integers. | "If raw mail has attachments, each gets a further row, and IDs come back as text" | python | no |
| F17 | Such a module was accepted. | "must give a document the same label alone as in its group" | changelog | a refusal that names its remedy |
| O5 | A job that would pass a quota was refused. | A deposit "may pass that by 4 MiB and 1,100 bytes a document" | reference | no |
| L2 | A list took 60 to 68 bytes a document. | "150 to 330 bytes a document" | reference | no. The ceiling of 6,600 MiB stayed, so it holds 21 to 46 million documents, where I18 allows 100 million |
| L17, O4 | A ledger kept 1.5 KB an archived job. | "about 1.7 KB for each archived job, and 0.8 KB for each that was deleted" | known issues | no: `ledgers-memory-grows-with-history` |
| V3, V12, F14 | `--memory` bounded the work, and sandboxes were confined. | The GPU's processes "are not confined as the sandbox is", and "Capline does not wipe the GPU's memory when they end" | volunteer | no |
| V5 | A busy machine worked at a low priority. | "a machine that is always busy gives nothing without `--normal-priority`" | volunteer | it is meant |
| V10 | No limit on threads was stated. | "with fewer than about 40 threads" | volunteer | no |
| G1 | The release's workers took any job. | "they get no new job with `--model`, and cannot follow a rotation of the secret" | changelog | a step in the changelog |
| D2 | Each known issue had a test. | "These have no small test yet" | README | no: five rows |
| D1 | No drill was listed as failing. | "Three drills miss their limits" | README | no |
| P16 | A task cost the servers about 205 µs. | "The ledgers spend 30 to 60% more processor time" | README | no |

**Sixteen known issues have become limits of the model,** some under new names. Each has ended only if its test shows two cases that look the same, which was not checked:
`rollback-with-no-witness`, `restore-on-a-copy-stops-the-original`, `restore-loses-a-forbidden-reader`, `k27-owners-who-never-bid-hold-job`, `false-waits-stall-a-tight-job`, `hoarders-hold-a-tight-job`, `k31-retries-outgrow-memory`, `broken-quoting-reads-as-sound`, `exports-joined-with-no-seam`, `shifted-lines-look-like-a-familys-labels`, `trial-cannot-outrun-the-interpreter`, `some-changed-texts-look-new`, `replies-quote-part-of-a-kept-mail`, `new-form-letters-count-as-sent`, `stamped-copies-are-spread-uncounted` and `parameters-may-quote-a-short-document`.

**New promises came with exceptions too.** These have no row in the known issues or the limits of the model:

| ID | exception | page |
|---|---|---|
| NF3 | In a PDF that is partly scanned, "its scanned pages are passed over, and its row does not show that" | inputs |
| NF4 | Of a slow PDF, "two machines may disagree on whether a very slow one is readable" | inputs |
| DE2 | "If two profiles `finish` one job at once, one's rows win" | customer |
| DE6 | "a ledger that was away may write back what was under ten minutes old", and "If the servers hide the replacement from a profile that never saw it, that goes on under the old key" | guarantees |
| US1 | There is no record of "a job that is deleted unarchived, if the store refuses its record and its ledger then stops" | operator |
| GP2 | "A rare flipped bit is left for the second owner to catch, and `try` and `finish` have none" | volunteer |

## Faults that had no row at the release

These 33 stood only in a caveat or in this journal. *Caveat* means that a page still admits it, with no row in the known issues or the limits of the model. *Open* means that the journal still tells of it, and a search found no fix.

| ID | fault | today |
|---|---|---|
| C15 | An earlier release's job that a restore forgot is known to one profile only. | Caveat in the guarantees. |
| R3 | Confirmations under `59ac79b` stand after a merge. | Caveat in the guarantees. |
| R14 | A snapshot replaces one side's history before the verdict. | Cannot tell. The caveat is gone, and no note of a fix was found. |
| S1, S15 | Jobs of `84cb0bb` stay open to backups, and Windows needs a setting. | Caveat in the operator's page. |
| S10 | One call outlasts a reissue. | Fixed before the release, by the message of `0938a199`. The dead link is gone. |
| W11 | Past 64 changes or 20,000 jobs, a retired tag makes a false finding. | Caveat in the guarantees. |
| A9 | An honest cluster fails its audits after a fuller backup. | Caveat in the guarantees. [A note](audit-after-a-fuller-backup.md) calls it no bug. |
| M6 | With no chat template, a document can imitate the question. | Caveat in the models' page. |
| X11 | Damage that keeps an archive's size shows only when it is read. | Caveat in the stores' page. |
| X10 | A store that loses a running job's input stops the job. | Caveat in the stores' page. The known issue `unreadable-documents-leave-the-cluster-whole` has only the silent status. |
| X14 | A false keeper is trusted again on another port. | Caveat in the stores' page. |
| L34 | On a full store, deleting the last rerun can delete nothing. | Caveat in the customer's page. |
| L28, P10 | At the highest load the rate falls to 38 to 81%. | Open in [earlier-figures.md](earlier-figures.md) and [stints.md](stints.md). It has left the manual. |
| D5, P5 | At a million machines, nearly all small jobs were late. | The performance page has it, and 829 of 1,504 at half a million. [Slices](slices.md) end one shard to a job. |
| P5 | Opening a job holds up its shard's others. | Open in [earlier-figures.md](earlier-figures.md). It has left the manual. |
| G16 | There is no tested way back. | Given up: [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md). |
| I17, C15 | A second matter takes far more processor time. | In the known issues, with no test: 446 s against 181. |
| C11, R1 | The recorder objected twice to seed 9729, and missed five plants on 9107. | Both checks were changed, by [recorder.md](recorder.md). The plants are open there. |
| D3 | The servers' processor time rose 12%, for no traced cause. | Cannot tell for that rise. The ledgers now cost [more again](against-the-eighth-release.md). |
| L26 | Thirty submits through one placer took 15 s, not 6. | Open in [its note](bugs/ledgers/real-fleet-spends-more-reads.md). |
| O10, O13 | A stall of a second fails `cluster replace`, or shortens a backup. | Open in [races-in-tests-of-real-clusters.md](races-in-tests-of-real-clusters.md). |
| O10 | A move can shut out a live ledger beyond a partition. | Open in [leads-on-ledgers.md](leads-on-ledgers.md). |
| O5 | `customers list` counts lists only from a submit under the present leader. | Open in [its note](bugs/ledgers/lists-count-toward-no-quota.md). |
| S6 | A lying placer can hold a read for 30 minutes. | Open in [its note](bugs/results/large-results-never-come-from-a-slow-store.md). |
| X12 | A dead or cut-off ledger writes a deleted job's charges. | Open in [its note](bugs/store/silent-ledger-writes-after-a-deletion.md), which says that no deletion can wait for it. |
| S12 | A ledger on an old disk admits a shut-out placer until it reaches a peer. | Open in [recorder.md](recorder.md#what-is-left). |
| O5, L15 | A spare manifest is outside the quota. | Open in [recorder.md](recorder.md#what-is-left). |
| X10 | A loss between two samples goes unseen for ten minutes, and SeaweedFS confirms before it syncs. | The first is open in [recorder.md](recorder.md#what-is-left). The second is a caveat in the stores' page. |
| D5 | One slow shard crowds every placer, lots outnumber calls, and the muster calls every machine. | The first is fixed by [home.md](home.md). The others are open in [million-on-many-hosts.md](million-on-many-hosts.md), though a witness needs no muster. |
| P5 | Two jobs got far more than their share. | Cannot tell. [many-machines.md](many-machines.md) says that it is not mended, but the rules for shares have changed. |
| P10, P12 | Seed 539 sends too many keys twice, and seed 416 once dealt too often. | Open in [simulator.md](simulator.md). The second was [never reproduced](bugs/ledgers/k6.md). |
| C15 | 3 of 70 workflows had rows in two batches. | Cannot tell. It is untraced in [mending.md](mending.md), and [the rule for rows](exact-records-of-rows.md) is new. |
| O5 | Each restore leaves one more register in the store. | Gone with the register: [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md). |

## Where the pages disagree

| subject | one says | the other |
|---|---|---|
| wrong rows | known issues: "None is known" that can give a wrong row | inputs: a partly scanned PDF is labelled without those pages, and its row does not show it. The README says that "a scan gets a row with a problem and no label" |
| `--wait` | customer, Results: any row with a problem "makes the exit code 7, also of `--wait` and `--follow`" | customer, A matter's batches: they do not report `outdated` rows |
| reruns after a restore | recovery, Vouching: the cluster waits only "if too few machines can show it" | recovery, Restoring, and the changelog: with no witness, reruns wait for a vouch |
| old workers | operator: those that are turned away for an earlier protocol "can still update" | changelog: `worker update` is new, and volunteers must "install this release by hand". So no worker that is turned away today can |
| deletion | customer: `delete` "removes its documents, results, transcript and deposit from the cluster" | guarantees: results and transcripts stay for up to 20 minutes |
| a lost key | stores: of a running job whose key is lost, "Cancel it" | recovery: "have customers repeat `submit` or `rerun`" |
| sent documents | customer: one is recognised "under any name or format" | guarantees: earlier lists "know only the very file that was sent" |
| kept passages | customer: `local` keeps "every document that quotes 95 letters of one" | guarantees: not if the passage counts as boilerplate |
| tests | testing: "Each known issue has a test that is expected to fail" | known issues: five have none |
| threads | volunteer: "about 10 for itself, and 10 for each core, but 20 at the least", which is 20 or 30 | the same page: it is unable with fewer than about 40 |
| an empty batch | changelog: one with nothing left to send "exits with 0, not 6" | customer: it exits with 6 if "Every document has its row already". These may be two cases, but neither page says so |
| exit code 7 | guarantees and customer: also for a `partial` audit and a `stale` cursor | reference: its row has neither |
| `everyone-slips` | README: it is slow on one seed in five, about 150 s by the known issues | performance: four runs of 41 to 49 s, and no word of that |

## Not done

- Commands' `--help`, `go doc`, the code and the tests were not read.
- Of the release's pages, the guarantees and most of the customer's were read, and the others only in parts. For the rest, the comparison rests on the release's list of promises. So the table of exceptions may lack some, and some may describe what the release did too without saying so.
- The journal was searched for each of the 33 faults, and not read through. A fix under other words would have been missed, and its older notes may be out of date.
- The disagreements are those that one reading showed.
