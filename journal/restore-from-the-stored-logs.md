# A restore reads the stored logs, and the register and the salvage are gone

*This still holds.*

## The problem

The ledgers had the data and could not prove it current, and the store had the proof and no data. So a salvage read stopped disks, and a *register* copied each decision to the store beside the log.
Both were second records of the same history, and five known issues came from their differences: a directory that fell short ended every job, a torn piece kept a restore closed, and reads after a backup were lost.
Once each log is in the store, neither is needed.

## Options

A model's study of recovery found the first two, and counted 507 lines for the salvage, 364 for the register's writers and 132 for the inquest.

| option | verdict |
|---|---|
| Restore offline from the newest chain, join nothing, and always assume a loss | The study's choice. The old ledgers may decide until they are stopped, so a restore would have to refuse to open, or lose an acknowledged decision. And it voids tags that the guarantees say outlast a restore |
| A backup is a copy of the store | `restore` and `verify` take one. `backup` stays as it is, since it needs no credentials for the store, and scripts call it |
| **Take the chains offline, and at the start read the old directory's chain once more, as the register was read** | Chosen. The code that joins facts must stay anyway, since earlier logs replay it. The facts now come from a replayed directory, so nothing is written for them |

What is assumed goes by what is known:

| known | assumed |
|---|---|
| the witness has seen no more than the chain, and that cluster was sure of itself | nothing was lost, and nothing waits |
| the chain has a hole, or is behind the backup, the witness or the record of lives | the restore stays closed. With `--register-lost` it assumes the worst at once: no reruns, no tags, and one stop for each profile |
| neither | reruns wait for the operator's word, which machines can no longer give. A submit that comes before any word is stopped once. One machine can still prove the store old |

The study also held all dealing until the operator had confirmed. That was left out. An operator who knows of a loss is told what to repeat, and one who does not would confirm just to get service, and so free the reruns too.
What remains with no witness is an old store that nobody can show: its lost merges are lost, as after any such rollback.

Numbers are no longer set aside in the store. The chain has every number that was shown to anybody, and a gap and a check cover an old store.

## What failed

- **Taking the latest log whenever it had the backup's decisions.** A newer backup could then no longer give back results that an earlier restore had cut short, nor those of a lost archive. The backup is now kept if it has more of any job.
- **Listing the witness to find its incarnations.** A folder lists no cells, so the witness always seemed empty. It is asked about those that the store and the config name.
- **Ending a shard's jobs as its copy had them.** If the store has lost a shard's log, the backup's shard is behind the directory. A tag taken in between was then undated, and a later merge made a lawful reader a forbidden one. The jobs now hear of those losses first.
- **Taking every commit for stored.** A full store takes the mark without its entries, so a revocation was acknowledged and then lost with the disks. The leader now notes the hole before the commit returns, and no decision is acknowledged until it is mended. Deletions do not wait, since they make the room.
- **Reading a cluster's doubts only from its log.** Empty ledgers write a doubted mark to an empty witness before any shard has a leader to log that. A restore took it for proof, and an owner read 20 groups against a cap of 16. It now reads the marks' doubts too.
- **Asking the witness only about the directory.** A copy from the middle of a job was restored without a word.

## What is lost

A salvage could move every ledger to a new address, and keep the jobs. That now takes DNS names, or one ledger that survives in each group. `cluster replicas` replaces its way from three replicas to five.

## Tests that were ported

- Those that refused writes to `register/`, to part the ledgers from the store, now take the logs back, or refuse `logs/` from a cluster's first start. That is the only time in which a commit is not yet in the store.
- Those that deleted `register/` delete `logs/`. Those that ran an upload again after a restore first vouch.
- Two that submit straight after a restore vouch first, since their fleets are seconds old and too few machines may have a watermark.
- The recorder wipes every disk in place of a whole salvage, and restores from the store alone in place of a partial one. It checks that `verify` passes after each loss, and no longer that each piece is written again.
- A simulated rerun that lost its manifest while it waited for the register was deleted, since nothing waits there now. So was the planted bug that stored an archive without its owners.
- A deletion from a full bucket used to exit with 5 and finish later, since it waited for the register. Its test now demands that it succeeds at once.
- An invitation of owners no longer waits for the store to set numbers aside. So the test of ended tokens stops it in the directory's line, with every ending, and no longer at the store.
- The salvage's own tests went with it. Three tests on release `525c1981`'s real program show that its salvages, and the folders that it restored from them, still open.
- The scripts under `scripts/bugs` with the same names as earlier ones are ported in those ways. The ways back now give up an upgrade to `525c1981`.
