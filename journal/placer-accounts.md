# Placers are accounts

*This still holds.*

**Problem.** A placer's token was a hash in every ledger's config. `73d01d6` worked out which config held the latest edit, from a note on each disk and a record in the store. Three known issues were cases in which an old copy and a new edit were the same bytes:
two let a shut-out placer back, and one withdrew a rightful token. A placer that was shut out also kept its links for up to 24 hours.

**Decision.** A placer is a fourth role in the directory, so invitations, standings, reissues, backups and the register apply unchanged. The hard part is [why this was not done before](bugs/recovery/restore-lets-shut-out-placer-back.md): a placer needs its certificate when the directory cannot answer.

| who gives a certificate | a late ledger admits a revoked placer | a placer can start |
|---|---|---|
| any ledger, by its own replica | yes: the known issue stays | with one ledger |
| only after a read at the directory's leader | no | only with a leader and the store. After a cold start on old disks, no customer would be told of the rollback |
| **any ledger that has asked most of the directory's ledgers** | no | with most of those ledgers, no leader and no store |

Only the last was built, since each of the others fails a requirement. Each ledger keeps the list on its disk, and a change is acknowledged once most of the directory's do. Their replicas would not do for that: a follower may hold an entry and not know that it was committed.

**Links.** A certificate has a keyed hash of its token, and the version of the list that allowed it. Each server closes the connections that a later list leaves out. It believes a certificate that is later than its own list, so lag refuses no new placer.
Certificates of an hour or a minute would have needed no list, but a placer could then not outlast an outage of the ledgers. In five runs on a loaded machine, `placers suspend` took 0.13 to 0.17 s, and the placer had sent its machines away within 0.4 s.
A ledger that missed the change asks every 2 s. Other placers, who lend from their caches, ask every 3 s.

**A wrong guess.** At first a restored directory gave no list until it had read the register. `TestARestoredClusterTakesNoCallWhileItsRegisterIsMissingOrDamaged` then hung: no placer could start, so no command could say why the cluster was closed.
Now one that has met a fault goes by its backup. A placer that was revoked since can link to it, gets nothing but that refusal, and is cut off within about 2 s of the opening.

**A lost disk broke the two majorities.** A wiped ledger took the list of one that had missed a revocation, and the two then admitted that placer. Now a ledger's first list must come from the directory's leader or log.
If all of the directory's ledgers answer, the latest list that any has will do. Otherwise no placer could start, and say what is wrong, after most disks are lost.

**Lock-out.** Commands travel through placers, and an upgraded cluster's placers usually share one token. So the last active account cannot be suspended or revoked, and `placers reissue --config` needs no placer.

**Upgrade.** The directory's leader adopts the store's last record once, and its withdrawn tokens become revoked accounts. A config counts only where it is known to be later: there is no record, the ledger's note shows an edit, or a record that goes back to the founding never heard of its token.
A damaged note is no longer taken for an edit.

## Costs

- A placer cannot start while only a minority of the directory's ledgers is up. One that runs keeps its links.
- Machines check no date or list, so a revoked placer can still answer at its address, and delay them. It never could do more.
- The commit removed 807 lines outside tests and added 682.
- `restore-lets-shut-out-placer-back` edited the hashes, so `scripts/bugs` has it ported to `placers revoke`.
