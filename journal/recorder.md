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

## What is left

- A ledger on an old or empty disk admits a shut-out placer until it has reached a peer, which it tries as it starts.
- A loss of only the writes between two samples, with later writes after it, may go unseen for ten minutes. Reads fall back on the copies, but a restore from an ordinary backup would not.
- A spare manifest is outside the quota, and its reading outside the ledger's share of memory for manifests.
- Losses last seconds, so no run sees a copy released after ten minutes. None takes a mark altogether, or a restore's tombstones, or comes together with the loss of disks.
- Few runs see a status in the middle of an upload, so the limit's share of one is seldom checked.
- No rewind resumes a running host, or crosses a restore.
