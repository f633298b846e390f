# Races in the tests of real clusters

*A record of what was found at the commits that it names.*

A model read every test of `cmd/capline` and `internal/ledger` for what a busy host can do to it. It then ran them with the rare orders forced, by patches that were not kept:

- **Early chores:** ledgers checked their copies, and swept keys and leftovers, about 50 to 100 times as often.
- **Stalls:** servers and workers were stopped for 0.3 to 2.5 s, at random.
- **Handovers and a slow store:** leaders gave up the lead at random, and half the writes of archives and the register took up to 1.5 s.

## Mended

| test | shown by | cause | now |
|---|---|---|---|
| `TestAnAuditThatADeletionOvertakesDoesNotBlameTheStore` | early chores | A ledger wrote the damaged spare back before the audit read it | The ledgers' copies are dropped first |
| the same | stalls | Deleting a cancelled job with no manifest waits 45 s, and each new leader starts again | The job finishes, so its deletion has no such wait. With the fix that it guards undone, it failed 3 runs of 3 |
| the same, once mended | a host at 30 times its cores | Dropping the copies failed a write of the register, and the deletion reported that as pending | The deletion is asked for until it is done |
| `TestAJobsWorkCountsOnceWhicheverCopiesAreRestored` | a slow store, once | We infer that the ledgers were killed before the register had the archive's credit | A decision is confirmed first, which the register takes after that |
| `TestTheListOfAJobThatNobodyReadIsNeededForWhatItKept` | early chores | A ledger wrote the damaged list back | The copies are dropped first |
| `TestNoLedgerCarriesAllOfALongListAndItOutlastsTheStoresLoss` | early chores | A write-back refilled the folder that was being removed | The folder is renamed |
| `TestARefusedRerunLeavesNoKeyToItsInputsSecret` | a pause after the refusal | The sweep took the key before the test had seen it | The call is repeated until its key is seen. Each must be refused |
| `TestARehearsalMissesNoArchiveThatTheRealClusterDeletes`, `TestAPlacerThatIsDownIsNamedUntilItReturnsOrIsForgotten`, and two in `zones_test.go` | stalls | They counted "ledger 1 is slow" as a problem, and one stall a minute keeps that up | They allow that problem and no other, as `wholeStatus` and `WaitReady` do |

The write-backs need no busy host: ledgers look at their copies every five seconds. **A test that damages `archives/` or `register/` under running ledgers must drop their copies first.**

## Not mended

These failed only when a ledger stood still for a second or more at one moment. None is a wrong answer.

| test | cause |
|---|---|
| `TestNumbersMoveWithoutAnyQuorumAndTheirOldHostsStayOut` | `cluster replace` goes by its last survey. If the one survivor misses that, it exits with 5, and says to run it again |
| `TestALedgerCannotLeaveShardsThatHaveNoQuorum` | `backup` goes by its last survey too, and names more shards as left out |
| `TestALedgerThatStallsInBurstsGivesWayAndIsNamed` | A slow ledger rightly keeps the lead if its heir has stalled too. Without stalls it passed 12 runs of 12, at ten times the host's cores |

The first two have [since been mended](bugs/recovery/commands-trust-their-last-survey.md).

At 30 times the cores, four more ran out of time once, and were not looked into: `TestTheWayBackToTheSixthReleaseWorks`, `TestParametersThatQuoteADocumentAreRefused`, the deletion in the test of a kept list, and an invitation in that of a rehearsal.

## Wrong guesses

- That giving a tag again waits for nothing, and so is no barrier for the register. It renews the ruling.
- That a pending deletion's name is lost once the cluster finishes by itself. The profile keeps a note of it.
