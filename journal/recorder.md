# An outside recorder, for rollbacks and lost writes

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

The first run with these found that [an old store's tags](../docs/guarantees.md#machines-show-an-old-store) stayed if the owner's other tag had changed before the proof.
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

Nine found nothing. The checker objected to 9729 twice. Both objections seem to be its own fault, and it is unchanged until somebody else has checked that.

- **The margin.** Three enrollments had 2 to 5 groups more than the limit. Each got those after a merge, and every one had already gone to an enrollment that it was merged with. So no owner read more. The check counts by enrollment, where it should count what is new to the owner.
- **The same bytes.** One read of a running job began just before a restore from a plain backup, and ended after it. It had results that the restore lost, as such a restore may. The check dates a result by the end of its read, and so took them for shown afterwards.

The second checker predates four documented rules, and objects wherever they apply: void tags, an audit that lacks a run, a rerun that is cancelled on an old store, and a cluster that has stopped after a rollback.
