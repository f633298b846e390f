# An outside recorder, for rollbacks and lost writes

*This still holds.*

## The problem

Stamps, the ledgers' copies and placers' accounts each had tests by their author, mostly in the simulator. None ran them together, on the real binary and under load.
The simulator's placers hold the authority's key, so it cannot even shut one out.

## How to judge a rewind

When ledgers and store go back together, the cluster rightly forgets what it confirmed, so nearly every check would fail. Only the last option was built.

| option | why not |
|---|---|
| excuse everything before a rewind | It would pass a cluster that forgot more than the lost seconds. |
| an exception in each of some 60 checks | Each is a place to be too lenient. |
| **fork the record** | Chosen. One branch ends at the rewind, and the other leaves out what was said since the snapshot. Both meet the ordinary checks. The cap is then counted over all keys of both. |

The docs allow a key after a rewind only if the first owners to answer had no proof. The checker works that out from who got keys of which shard, and not from the stamps.

## What it found

| in the product | cause | fix |
|---|---|---|
| A suspended placer carried calls for 1.1 s after a restored cluster opened. | Restored ledgers admit any certificate until they have a list, and compared lists every 2 s. The author's test waited for the placer to go. | The directory's leader publishes the list before its first answer. Admitting nobody until then would leave callers with no reason for the wait. It costs a restored cluster's leader one round of calls, once, or 2 s if a ledger hangs. |
| After a loss of 8 s of writes, a finished job's results could be read, and it could never be audited. | The transcript needs the manifest. That is under `jobs/`, which was thought to be the customer's to send again, but the customer keeps only its hash. | A spare under `archives/manifests/`, written before the job opens and removed if it is refused. It costs a submit one read and one write. Putting it in the archive would be too late, since it can be lost first, and ledgers have no right to write under `jobs/`. |
| A rerun whose manifest was lost stood still for good, and said that it was reading earlier charges. | It needs the manifest for those. | It reads the spare. |
| An upload whose manifest, or index of data, was lost was told that its job had been deleted, or had uploaded too much. | A placer cannot tell the two apart. | It names both. |
| Ledgers logged each other's questions about copies as calls of `--config` commands. | Those have connections of their own, and lacked the caller's header. | They have it. |
| Lists and claims were still missing from the store 90 s after a loss. | On a busy cluster the newest copy is from after the loss, so only the random sample can find it. | A sample also tries the copy that was newest at the one before. Asking once for every new blob would be sure, and cost two more requests a blob. The docs promise only the read after ten minutes, so the recorder waits that long. |

The checker was wrong more often. It demanded back lost pieces of the register, and charges, that later ones had replaced. It took the number of an invitation that had failed, and numbers from a later branch.
It blamed an audit that rightly noticed a lost merge, and a job that stood still because the recorder had not repeated a submit which failed with `rolled_back`.
On a busy host the status names ledgers as slow for minutes on end, which is true, so the recorder's wait for a whole cluster lets that pass, and a placer that it has suspended.

After those fixes, seeds 1 to 10 found nothing at `e57d6a0`, each at its first run there. A model that reviewed the checker found it looser than the docs in three places, which remain:
a ledger that is wrongly called slow for good passes, any other archive of a job excuses a lost one, and a dry run may omit any rerun that has no key yet.

Ten more runs at `b4d631b`, side by side on one host, flagged three. A seed does not fix timing. In one, a job opened again on another shard after a rewind, and four owners passed the merge margin, at most to 88 groups of a cap of 156.
[No muster now ends until all have](rollback-stamps.md#no-muster-ends-until-all-have). In two, the store lost a pack before a ledger had looked for it, and `submit` failed where it could have sent the pack again.

## Cursors, shared data, zones and salvages

Four new promises had no check. The worst gap was a salvage that says that every job goes on: the checker excused after it all that it does after any restore.

| promise | check |
|---|---|
| A salvage that reaches its marks loses nothing. | It excuses nothing, and one of every disk of a whole cluster must be such. |
| `Since` gives each row once. | Reads go on from any of the last three cursors. Rows come once, in one order, with true labels, and none is missed or follows the end. |
| Shared data stays until its last job is deleted. | At the end every job has a whole copy, and every copy a note of use. Files change each minute, so that copies lose their last users. |
| The cluster outlasts a zone. | With a zone's ledgers and placer killed, frozen or cut off, the rest answer for every job within 90 s. |

All runs were side by side, on a busy host.

| seeds | product | recorder | flagged |
|---|---|---|---|
| 1 to 10 | `6f0a1dd` | as it was | 2, 3, 9, 10 |
| 19, 20 | `6f0a1dd` | new checks, no rewind | none |
| 31, 32 | `4f4bf30` | half the jobs have data | none |
| 41 | `4f4bf30` | altered to delete most jobs during their uploads, with five restores | none |
| 11 to 16 | `752053d` | new checks | 14, 16 |
| 43 | after `e0d8543` | altered so that the store writes late, and most jobs are deleted at once | none |
| 1 to 5, again | `e0d8543` | with the first two corrections below | 5. Seeds 2 and 3 were stopped unjudged after 16 minutes, long in the wait for a loss to be mended |
| 6 to 9, again | `da766df` | with all three | none. Seed 9 was stopped unjudged after 8 minutes |

| in the product | cause | fix |
|---|---|---|
| Seed 2: a finished job's large results were called damaged, and came back a second later. | The store had lost them, and both holders of copies were cut off. The store's word then stood. | Results, archives, lists and spare manifests are called lost only if no two ledgers that could hold them are unheard. Until then the caller tries again. So with two such ledgers dead, what needs an archive that is truly lost, such as a merge's preview, waits until one is replaced. |
| Seeds 14 and 16: `submit` told the customer to upgrade. | A rewind took the job's list between two calls. The client now sends a lost manifest again, so it gets as far as the look for the list. | The error names the loss, and a repeat works. The checker allows it only across a rewind. |
| `delete` did not wait for packs on their way if the store had lost the manifest. | It took a missing manifest to mean that no placer could write, but one may for 40 s after it last saw it. | It waits. |

The last was found by reading, in search of the cause of a pack that an earlier run had found after a deletion. That record was not kept, so the cause is not known: it may be this, a late write as below, or the restore under "What is left". Seed 41 did not repeat it. A record now says when each such blob was written, and whether late.

| in the recorder | correction |
|---|---|
| Seed 10: a manifest and a key appeared after a deletion, within 3 s of a fault of the store's, and were swept 13 s later. Seed 9 had the same of a large result, during such a fault. No wait can rule out a late write, which those records could not tell from others. | A deletion is excused only a blob that the mock wrote after its sender had gone. That must still go by the end. In seed 43, 109 deletions showed 15 blobs, and all were such. |
| Seed 3: an owner's number seemed to be given twice. The second invitation began before a rewind and was answered after it. | Its number counts only in the later branch. |
| Seed 5, again: a note of use seemed to outlast a lost deletion. The recorder looked 0.6 s into the sweep of that job. | It waits for notes as for a job's other blobs. |

## Large results in bulk

`-bulk S` adds a share of the drill `large-results`: its groups and bytes, in two jobs. Ordinary faults follow each other until both are done, and every third is a loss of the store's last writes.
Its groups have three longer records in place of five, and its machines neither wait nor have slow links. Each ledger must stay within the drill's 2,048 MiB.

| share | keys | losses | flagged |
|---|---|---|---|
| a tenth, then a salvage, a rewind and a replacement | 143,638 | 2 | the salvage, below |
| a quarter | 387,450 | 9 | the spare and the segments, below |
| the whole | | 1 | Stopped unjudged: the busy host gave it 131 groups a second |
| after the fixes, a twentieth, then a replacement and a salvage | 112,641 | 11 | none |
| after the fixes, a quarter | | | Stopped unjudged, at 125 groups a second |

No run here had a moved ledger's old host return.
Ten ordinary runs at `1ee4476b` flagged the spare twice, a segment and an annex.

| in the product | cause | fix |
|---|---|---|
| `backup --salvage` was still running after 200 s, with the cluster down. | It synced each copy of a segment in turn: 730 of them, at 0.26 s each on a busy disk. | It and `restore` do 64 at once. |
| A job could never be audited, and its submit failed for good. | The store lost its header as it was admitted. A repeat of the call saw no job yet, was refused, and discarded the spare manifest with its copies. | No refusal discards one: it goes with the upload. A rerun's is written only after its checks, since that of a refused one outlived its documents. Such a repeat waits for the job, and a client whose header is refused asks once more. |
| A restore could end a deletion's wait for packs early. Found by reading. | The register did not keep that the job was being uploaded. | It does. Waiting after every restored deletion would hold up repeats of old ones. |
| An upload that a restore interrupted was never swept. | Its notes lay under the ended incarnation. | Its heir sweeps them after the week. It keeps the list, and spares a job with an archive or a claim to open. At first only an archive counted, so a forgotten job lost the manifest that its audit would need after a better restore. The price is that the header of a submit that was refused before the restore may stay. |

| in the recorder | now |
|---|---|
| A deletion was excused any write that was given up and landed after it was asked for. | The write must also have been sent before the last look into that job's folder, and have landed after it. |
| Any exit of a moved ledger's old host passed, even a panic. | It must exit with 1, and say that its number has moved. |
| It wanted back segments whose writer died before it made copies. All 450,000 rows were read without them. | A lost segment is excused if a list of all the job's results, taken afterwards, has none in it. |
| It wanted back an annex whose write, by its time, an election had cut off. | A lost annex is excused if the stored pieces have each of its accounts. The recorder opens both. The first rule took any whole piece that landed after the loss, though a slow one may be older than the accounts. |

The last two rules were tried on a run whose store dropped twelve blobs for good, after which every ledger restarted.
It flagged the five segments that held results, and an annex with an account that no piece had. It excused five segments with no result, and an annex of a saved account.

### The whole load

These runs of seed 1 had 600,000 and 4,000 groups, and then that seed's usual faults. The host had 32 cores, and a load of 80 to 170.

| owners, cap | other jobs | keys | losses, and those before the last result | a ledger's peak | flagged |
|---|---|---|---|---|---|
| 200, 10% | 189 | 1,541,285 | 11, not counted | 653 MiB | a spare manifest, wrongly |
| 4,000, 0.5% | 42 | 1,404,458 | 4, 1 | 805 MiB | none |
| 200, 10% | 476 | 1,993,246 | 9, 6 | 724 MiB | none |

In the first, three jobs in turn lost their key or input with the store's writes, and a fourth took the remaining 508,362 groups. Losses now begin after the uploads, and both jobs must finish.
It flagged a blob that a ledger wrote again 0.6 s after the recorder had stopped waiting. That wait did not know that a tenant's job had opened. It does now, and the check is the same.

Each loss waits until the one before is mended, so a large one leaves time for few others. The second run's first took 2,894 blobs, and the ledgers needed about 110 s to write them again.
The third waited twelve minutes for the note of an upload in parts, which nothing needs once the blob is whole. It no longer would, and such a note no longer excuses a lost archive.

## Who may read

Three in ten jobs and reruns exclude owners or require a tag, while the operator gives and takes tags and merges owners. A change whose call failed, or that a rewind took, counts as possible from then until the next.
Only the first owners are excluded, since a rewind may give a later one's number to another.

Eight checks cover keys, terms, reruns, lasting tags, and forbidden readers in statuses and audits. Each has a plant that it catches.
They found nothing in seeds 11 and 12, where seven in ten jobs had terms, nor in 21 to 30 at `567a040`. Dry runs' forbidden readers, and those of deleted reruns, are not checked.

## Ten runs

| seeds 1 to 10 at | flagged | cause and fix |
|---|---|---|
| `901ab3f` | 7 | A rerun had lost its key with the store's writes. No machine is told of such a job's data, yet for 200 s its status said that they were fetching it. It now names the key. |
| `7468b5d` | none | |
| `523031d`, at a load of 450 | 3 | The store lost an open job's manifest before its packs came. The status advised the same submit again, which placers refuse. It now names the store. Sending the manifest again would be better, but placers take none for an open job. |
| | 7 | A read across a rewind was rightly told that a segment is missing. The checker now allows that only for a blob that this rewind took. That record did not list those, but all remaining results were read after the restore. |
| `ed47ec6` | 1 | The checker wanted back the note of an upload in parts, whose blob had been written again. It no longer does. |
| `5b644e6` | 5 | The recorder revoked a stopped machine by a number that a restore had given to another, which rightly stopped. The checker now goes by the number too. |
| | 9 | A rerun that a restore had lost had no status, and was not listed. That takes another missing run, and a merge that leaves an owner outside the readers. The look for forbidden readers asked the lost run for exposures. It now asks the first. |
| `f5bfc7e` | none | A seed does not fix the timing, so further runs may find more. |

## Checks that had excused real faults

Each has a plant, which the record of seed 9102 catches.

| it allowed | it now wants |
|---|---|
| a revoked number to stop another owner's machine | no such stop, and no machine's number given twice in any branch |
| only the first owners to be excluded | any owner, and no owner's number given twice in any branch |
| any note of an upload in parts to stay lost | its blob, or the ledgers' own note of its key. Only a blob of over 16 MiB goes in parts now, so small runs have none |
| any other archive to stand for a lost one | the register to name the other, and not the lost one |
| any ledger to be called slow | a freeze of that ledger, or a stall of the recorder's own small synced write, within the minute |
| honest machines always to return within the minute | `laterewind` keeps them away for 73 to 90 s |

Seed 43's record is gone, but the code shows two ways in which the plant for "doubt is shown" can be missed. The check skipped a status with the same merges and doubts as the last, though more results had been read by then.
And the plant could take a job whose results nobody had read before that status. Both are mended.

The first run with these found that [an old store's tags](../docs/guarantees.md#machines-prove-a-rollback) stayed if the owner's other tag had changed before the proof.
The proof now takes every tag, so the operator waits for its line in the log before it gives them again.
Three things that the manual now says are allowed, each only after a rewind: tags are void, a rerun of an earlier upload is cancelled, and new uploads are dealt after a minute.
The new check of late witnesses at first also blamed keys that a shard sent again after that minute. Each had been charged and delivered before the snapshot.

## What is left

- The status names a lost manifest only once the job is stalled. Until then it advises the same submit.
- If a restore has lost both a rerun and its first run, that rerun's status lacks a forbidden reader whom only a deleted run's charges show.
- The checker does not check that an invitation which was answered across a rewind lasts.
- Saved work, parameters, mirrors and the timing of a job's end are not recorded, nor is the replacement of a whole zone. A lost zone need not be survived by dealing, only by answers.
- No run needs `cluster vouch`, since the fleet always returns. No `replace` is undone, and machines' own links are never slow.
- On a host that stalls every minute, any ledger may be called slow.
- Five older plants were missed on the record of seed 9107, two minutes with two rewinds and no other main fault: `data_goes_early`, `lost_tags`, `hidden_forbidden_reader`, `lenient_audits` and `lost_work`. Those of 9102 and 9104 catch them. They probably spoilt only what a rewind excuses, but the record was deleted before anybody looked. `muster_ends_early` had nothing to spoil in any of the three.
- A ledger on an old or empty disk admits a shut-out placer until it has reached a peer, which it tries as it starts.
- A loss of only the writes between two samples, with later writes after it, may go unseen for ten minutes. Reads fall back on the copies, but a restore from an ordinary backup would not.
- A spare manifest is outside the quota, and its reading outside the ledger's share of memory for manifests.
- Losses last seconds, so no run sees a copy released after ten minutes. None takes a mark altogether, or a restore's tombstones, or comes together with the loss of disks.
- Few runs see a status in the middle of an upload, so the limit's share of one is seldom checked.
- No rewind resumes a running host, or crosses a restore.

## A check of lost tags that was too tight

A model that read the checker saw that it allowed tags to go in any restore on an old store. It was tightened to those in which a ledger logged that tags are void.
Seeds 9201 to 9203 then failed, because a restore after a proven rollback takes the tags itself, as the manual says, and logs no such line. The check now wants the line or that proof, and the three records pass it.

## Seeds 9721 to 9730

Nine found nothing. The checker objected to 9729 twice. Both objections seem to be its own fault. The first check has since been [replaced](#the-margin), and the second now dates a result by the start of its read, where it took five seconds before the end.

- **The margin.** Three enrollments had 2 to 5 groups more than the limit. Each got those after a merge, and every one had already gone to an enrollment that it was merged with. So no owner read more. The check counts by enrollment, where it should count what is new to the owner.
- **The same bytes.** One read of a running job began just before a restore from a plain backup, and ended after it. It had results that the restore lost, as such a restore may. The check dates a result by the end of its read, and so took them for shown afterwards.

The second checker predates four documented rules, and objects wherever they apply: void tags, an audit that lacks a run, a rerun that is cancelled on an old store, and a cluster that has stopped after a rollback.

## Slices, usage and rotations

The first runs with jobs in slices left four finds, and no records. A model that had written none of the code went through them.

| find | cause | fix |
|---|---|---|
| An enrollment had 24 groups at a stated limit of 23. | The check was wrong. | [Below](#the-margin). |
| A lost `spellings/` blob was not written again. | Its write used a plain `Create`. One that was cut off left no copies, and a repeat sealed other bytes, met the first, and made none either. So an acknowledged invitation could rest on the store alone. | It keeps an intent, and adopts a spelling that it finds. The simulator shows both cases. |
| A job stood still for 200 s. | Seen again in seed 3, where jobs with a module took 15 minutes for 200 groups, and sandboxes took most of the cores. A crash or a call-off ends a sandbox, and each new one compiled the module. | The recorder's machines share compiled code. |
| "Rows come in one order" had been loosened to each slice. | The product was wrong. | The check is as it was, and rows come in [instalments](order-of-rows.md). |

The first three are the causes that the code allows and new tests show. Without the records, nothing proves that they were those runs' causes.

### The margin

The guess was that a merged enrollment is dealt free of charge what its sibling has read. It is not: a draw needs room in the owner's one account, and no owner draws a task twice.
But a task that the sibling drew and has not answered can be *handed over*, which shows the owner nothing new. `internal/kernel/testdata/merge-margin.txt` gives an enrollment a third key at a limit of two in that way.

The check now leaves out of an enrollment's count only a group that a sibling had too, and that came after their merge could have begun. For an owner who was never merged it is the same.
It also demands what the old one did not: from any list of what a merged owner was charged, until its next merge, its keys add nothing past the limit.
It would wrongly object if the sibling's key had never arrived. No run has shown that.

### What was added

| promise | check |
|---|---|
| Slices' shares sum to at most the cap, and never move. No enrollment passes one, and a merged owner who has gets no key of any slice. | From statuses and keys. |
| Usage has every archived job, counts only agreed work and once, and outlasts deletions and losses. Owners' results are customers'. | A row lies between the jobs that were seen archived and the results that machines sent. |
| A rotation loses nothing, nothing is served under the earlier secret, and no earlier token or config works. | Every run has one. The command is cut off up to twice, and one ledger may get the secret late. It excuses only the refusal of a token that it has ended. |
| Saved work and calling off give no wrong result. | Machines keep saved work across their crashes, and stop a task that is called off. The checks of results are the same. |
| A deposit is written again if it is lost, and goes with its job. | Customers share their logins before the rotation, and their later jobs are deposited. |

Not checked: that a deleted job leaves the stored logs in 12 minutes, which is longer than most runs; when a machine that is called off stops, or a quiet one speaks; fields and windows; fetching a deposit; and a rollback across a rotation.

### What the runs found

All shared four cores, on a host at a load of 100 to 250.

| seed | | flagged |
|---|---|---|
| 2 | beside seed 3 and some tests | the forbidden reader, the verdict, and the order of rows once that check was restored. Also a standstill across two faults, and twice a cluster that was not whole in 90 s while its ledgers waited for the processor |
| 3 | | Stopped after 24 minutes, with its modules crawling. Nothing until then |
| 302 | | Stopped unjudged, for the recorder's `vouch` |
| 303 | new checks, no rotation | nothing, in 754 s |
| 304 | two rotations alone | Stopped unjudged, for the customer's key, which the recorder's new logins lacked. It showed the upload below |
| 306 | a witness | the code `rolled_back` during a rotation. Stopped after 8 minutes, since the recorder waited for a deleted job's deposit |
| 310 | a witness | keys from an unproven log, and grants in a held job. Also revoked tenants' tokens, which the recorder had not counted among those that a rotation ends |
| 311 | | grants in a held job. The checker first failed on a slice's charges |
| 314, 315 | after those fixes | nothing, in 632 and 473 s |
| 322 | a witness, after those fixes | six keys from an unproven log's second leader |

| in the product | cause | fix |
|---|---|---|
| A sliced job showed a forbidden reader with 26 of the 36 groups that it had read. | A tag that is taken while a job runs makes a finding only if a key then leaves, and each slice went by its own keys. The owner was barred from all, but `--exposed` listed too little. | The status, the ruling, the dry run and the audit take all that any slice gave an owner whom one has found. |
| A shard gave five keys after `cluster status` had shown the verdict on a rollback. | The directory told it at once, and the feed took 0.4 s to reach that shard. | Calls and the status tell it once every shard has confirmed its stop, or after 15 s, when one that has not heard deals nothing either. Naming the late shards beside the verdict was built first, and was only a weaker promise. The metric and `/readyz` still change at once. |
| A sliced job that was shown as held for a dispute gave 345 more grants. | Its other slices heard of the hold by the feed, up to a second later. A new leader of the directory also let them go until it had looked. | A status stops them before it shows a hold, and a new leader has them wait until it has looked. So after an election a sliced job deals nothing while one of its shards is down. No test covers the election. |
| After a dead witness was replaced, a shard sent keys before the operator had vouched. | Its new leader took requests until the directory's first word ordered the muster. It drew nothing, but sent the keys of held tasks, three of them for the first time. | It takes none until then, if its log is unproven. That is only a part: the directory then takes over the doubt, and a later leader has the same gap. It is a [known issue](../docs/known-issues.md). To have every new leader wait for the directory would close it, and stop reports while that is down. |
| An upload under a token that a rotation had ended went on trying for 130 s. | It took the refusal for a placer that was away. | It ends at once. |
| Calls between a rotation and the restart failed as `rolled_back`. | A mark under a later secret counted as one that stops the cluster. | They fail as `unavailable`. |

The recorder's own `vouch` after a restore did nothing: it gave the command a flag that it lacks, and ignored the error. So no rerun of an earlier upload was dealt after an ordinary restore, unless a wipe's `vouch` followed.

`scripts/record-planted` catches a rotation that leaves the shards' marks as they were. A kernel that ignores its bars was planted too, and **missed** in a run with 40 merges.
Probably an owner who is over its share of one slice was at its limit in all, since slices are dealt evenly. So "no key to an owner who is over a share" is shown to work only on a spoilt record, and the simulator's uneven scenes guard that promise.

It has since been [caught](#an-uneven-merge).

## Seeds 9003, and 12001 onward

### The standstill of seed 9003

A sliced job that opened near a rotation stood for 200 s with nothing uploaded. Its record was not kept, so the cause is known only from a reproduction. The fault was the recorder's: a rotation ends an upload as `unauthorized`, and its customer repeated a submit only if the cluster was away.
The earlier fix that [ends such an upload at once](#what-the-runs-found) probably exposed that, since the upload used to fail as `unavailable`.

Running the seed again showed nothing, since few uploads meet a rotation. So the rotation now opens a job of its own, whose input waits until the new tokens are out.
With the old customer that gave the same standstill and reason at the first try. The new one logs in and submits again, and the job finishes. Every run has that scene.

### An uneven merge

The guess about the missed plant was right in that an uneven job suffices. The fault `uneven` uploads only the first of two slices, merges its largest readers until they pass its share, and then uploads the second.
Only its bar keeps that owner from the second slice. The plant is back in `scripts/record-planted`, and is caught by the check as it was. Every run with slices has the fault.

### What the runs found

| in the product | cause | fix |
|---|---|---|
| Seed 12002: a sliced job's status gave a largest exposure of 199, between one of 268 and one of 323. | A merge had reached only some slices. Those listed the reader under its new owner and the rest under its old, so the sum split it. An overrun could have been left out of that one status too. No key depends on that sum. | The sum goes by the directory's owners, and a slice that still has one in parts counts the largest. Reading again until no merge intervenes would be exact, but a run of merges could then starve a status. |
| Seeds 12011, 12020 and 12031: after every disk was wiped, the cluster stayed down. | `cluster replace` had moved a number to a new host. On an empty disk that host took its move for unmade, and wanted peers with all that was confirmed. They would not catch up from the store until they had heard from it. | A move that the store has on record needs no such peers. The simulator had no scene with a move, and now has this one. The recorder ends if the cluster stays broken, where it waited for ever. |
| Seed 12001: keys left after a dead witness was replaced, before the operator vouched. | The known gap of a shard's new leader. | That leader now waits for the directory's first word. |
| Seed 12013: after a rewind and a restore, a machine had a number that the lost time had given to another. | It was suspended, and the backup lacked it. The restore adds such a machine itself, at the next number that the store knows to be free, and only enrollments follow the gap. | None: it is a [known issue](../docs/known-issues.md). The number counts only with its check, so nobody is shut out by mistake. A gap at every restore would close it, and cost 30,000 rows of each table even where the store is sure. |

Three objections were not the product's fault. No check has been changed, so all can come again.

- **Seed 12001, progress.** Four runs and some builds shared five cores. All of a run's machines share three sandboxes, so tasks waited 100 s each behind modules, and two jobs showed nothing new for 200 s.
- **Seed 12030, no hard error.** The operator listed a machine, whose number had no check. A restore came while its call to suspend that machine waited, and the restored cluster refused the bare number, as it should. A rule that allowed just that refusal across a restore was written and not taken, since it would allow what the check had caught.
- **Seed 9002, credit.** An owner was invited in the time that a rewind took, and forgot its stamps. The rewound cluster, which lacked its account, dealt to it after the muster's minute and before any proof came. Usage then credited 362 of its 415 results to "owner 39923, whom a restore lost", and the checker knows owners only by name.

Seed 9002 had once been stopped at a time limit. Run again at the same commit it ended in 800 s, so no hang is shown. Its wipe comes before its replacement, which rules out the moved number.

### The runs

They are in the order of their starts. Three or four at a time shared five to eight cores of a busy host, and each took about 10 to 30 minutes of processor time. `a3f43ceb` is the first commit with the three fixes. Of the twelve new seeds from there on, eleven found nothing, six of them with a witness.

| seed | commit | witness | keys | seconds | flagged |
|---|---|---|---|---|---|
| 9003 | `7b6c3263` | no | 30,326 | 939 | nothing |
| 12001 | `7b6c3263` | yes | 7,593 | 905 | **progress, and keys before `vouch`** |
| 12002 | `7b6c3263` | yes | 4,946 | 499 | **the largest exposure** |
| 12003 | `7b6c3263` | yes | 18,148 | 445 | nothing |
| 12010 | `192c8e2e` | no | 35,734 | 688 | nothing |
| 12020 | `f6cbfc64` | yes | 16,101 | 789 | **the moved number**. Stopped, since it would never end |
| 12030 | `3fe230e1` | no | 52,908 | 726 | **the number with no check** |
| 12011 | `3fe230e1` | no | 4,915 | 787 | **the moved number**. Stopped, since it would never end |
| 12021 | `d1b56c2f` | yes | 89,474 | 321 | nothing |
| 12022 | `ebca5acb` | yes | 56,481 | 459 | nothing |
| 12031 | `ebca5acb` | no | 28,939 | 901 | **the moved number**. Stopped, since it would never end |
| 12040 | `a3f43ceb` | yes | 20,937 | 304 | nothing |
| 12012 | `a3f43ceb` | no | 44,985 | 698 | nothing |
| 12023 | `a3f43ceb` | yes | 20,450 | 465 | nothing |
| 12041 | `a3f43ceb` | yes | 49,147 | 372 | nothing |
| 12042 | `f2d71469` | yes | 76,111 | 494 | nothing |
| 12013 | `f2d71469` | no | 113,958 | 819 | **a machine's number given twice** |
| 12032 | `f2d71469` | no | 62,123 | 825 | nothing |
| 12024 | `f2d71469` | yes | 18,114 | 319 | nothing |
| 9002 | `7b6c3263` | no | 94,709 | 800 | **credit to a lost owner** |
| 12043 | `7d3c5e1f` | yes | 75,109 | 483 | nothing |
| 12014 | `31c5781c` | no | 65,992 | 669 | nothing |
| 12033 | `31c5781c` | no | 43,800 | 847 | nothing |
| 12050 | `31c5781c` | no | 27,615 | 624 | nothing |
| 13001 | `422fef68` | no | 30,857 | 567 | nothing |
| 13002 | `422fef68` | no | 121,700 | 704 | nothing |
| 13003 | `422fef68` | no | 75,813 | 666 | nothing |
| 13004 | `422fef68` | no | 64,497 | 543 | nothing |
| 13005 | `422fef68` | no | 17,946 | 454 | nothing |
| 13006 | `422fef68` | yes | 47,486 | 422 | nothing |
| 13007 | `422fef68` | yes | 24,787 | 378 | nothing |
| 13008 | `422fef68` | yes | 56,387 | 383 | nothing |
| 13009 | `422fef68` | yes | 29,359 | 472 | nothing |
| 13010 | `422fef68` | yes | 95,358 | 421 | nothing |

The last ten ran side by side on the whole host, after the last change to the code.

### What it covers

| promise in the guarantees | checked | not checked |
|---|---|---|
| Cap | every key, over runs, slices, merges and rewinds; the margin; the share during an upload | the overrun of a job that ends during its upload |
| Who may read | keys, terms, reruns, tags and forbidden readers | those of dry runs and deleted reruns; that a later tag lets none back in |
| One result, independence | bytes, quorums, combines, doubts, rows, cursors and summaries | the copies of a large result by zone; results' lengths; that a family's rows are in doubt |
| Held, never widened | the cap never moves, a hold has a reason, and nothing is dealt while an overrun or dispute holds | that the reason's numbers are right |
| Progress | no running job stands for 200 s | that so many owners are enough, and when the limit rises. Any hold for owners passes |
| Placement | only that the product's own audit passes | every bound on chances |
| Lasting decisions | each that is listed, and archived jobs | that an owner's bare number excludes nobody |
| Secrets end | `keys/` loses a job's | ledgers' memory and disks, recorded traffic, and the stored logs |
| Rotation | nothing is lost; earlier tokens and configs make no call, and open no log or backup; an upload carries on | joining or forging a stamp with an earlier config; opening an archive or a job's key; a rollback across it |
| One budget | reruns, and the very same documents sent twice, also in a race | changed, copied or kept texts, native files, matters, other profiles, and what the servers can read of lists |
| Slices | shares, and the bar for a share of the cap | the bar for a share of the limit, and after a lost archive |
| Deposits | a lost one is written again, and it goes with its job | fetching one, its secrecy, and replacing its key |
| Old disks and restores | all three rows, musters, vouching, the witness, and silence while a store is down | a ledger that a rollback spares, forged stamps, and wrong clocks |
| The audit | it passes, and shows overruns and forbidden readers | that it fails a false record; bundles |
| Threat model | lying volunteers, leagues, forgotten stamps, and a suspended placer | a dishonest placer, store, mirror or other customer |
