# A salvage that lost nothing is no restore

*Replaced by [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md).*

## The problem
Going from three replicas to five, by a clean stop and a salvage of every disk, cancelled the running jobs for good.

## Options
Only the second was built.

| design | verdict |
|---|---|
| a new incarnation, whose jobs go on if each log reaches the mark that its tombstone replaces | Jobs' keys, stamps, machines' keys, manifests, lists and claims all go by the incarnation. Each would need a second rule, and the kernel a state for jobs that await the verdict. |
| **the same incarnation, under new ledgers** | Logs that reach every mark branch no history. Stamps and the muster work unchanged, so it cannot hide a rollback. |

A salvage saves each log's unconfirmed end, and `restore` looks for the marks in those. Each new group starts as a snapshot *at its mark's position*, and uses the same cell.
So the write that shuts the old ledgers out is the ordinary one, which `marks.pml` checks.
The snapshot may hold entries past the mark. Labelling it with its true end would be unsafe: it would seem to hold other entries that the old ledgers had committed in those places.

That alone would let old and new ledgers each win some groups. So the first new one to start claims every old number's [generation](zones.md#a-claim-is-not-yet-a-verdict), raises every fence, and then sees that no mark has moved.

## What a new incarnation had done unasked
Each of these was lost with it, and has a test that failed.

| what went wrong | now |
|---|---|
| An idle cluster moves no mark, so one ledger that was restored from a copy of a disk shut out a cluster that was serving. | It first costs the directory an election, and waits 10 s, as any restore does. |
| A restored config took the old data folder. | It refuses a folder whose layout is older than its own. |
| A restored config with no data started though its resumption never happened, where its layout would tell the living ledgers that they had moved. | It waits for the store's word or a peer's. |
| Restored folders hold the old logs' unconfirmed ends as committed. A salvage of ones that never took over vouched for such an end, and a rerun would not have been charged for what the old ledgers dealt after it. | Those ends are in doubt, so the rerun is refused. |

## Costs
- It is all or nothing: one shard that falls short ends every running job. The first design would have saved the others.
- `restore` must reach the store. If it cannot, it says so, and writes a restore that ends the jobs.
- A resumption from folders that never took over does not shut out the ledgers before those. The marks and the wait still apply to them.
- If restored ledgers started, and their folders were then thrown away, a further restore ends the jobs.

## A lost key
The wrapped secret in the log opens only under the key that was lost. A repeated submit stores a new key and the secret under it, as one blob in the job's folder of `keys/`.
A key counts as lost if the shard's wrapped secret does not open. Going by the folder's listing took a zeroed key, or another try's, for the job's own.
The mend needs no command, works for jobs of earlier releases, and ends as the first key would. While the job runs, that blob and a ledger's config open it without a copy of the log.
