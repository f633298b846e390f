# No alert fired while upgraded ledgers served nothing

**Found by** a model that read the code, and shown on real servers: a rehearsal by `7781b03` on the real store, and then an upgrade. No call was answered, and no gauge that an alert watches showed it.

**Cause.** A ledger that yields to a later restore opens no replica, so it exports no `capline_ledger_replica_leading`, and `CaplineGroupHasNoLeader` has nothing to sum.

**Fix.** `CaplineNoLedgerServes` fires when ledgers are scraped and none has a replica.

**Test.** Its case in `deploy/alerts_test.yml`.
