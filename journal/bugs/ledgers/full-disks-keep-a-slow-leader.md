# Full disks kept a slow leader

- **Found by** a model that reread the change which gave full disks their own handicap.
- **Showed:** In the replicas' simulator, a slow leader stayed if every disk was too full for some large result. It also stayed if one follower's disk was, though the other was well.
- **Cause:** A node told only its greatest handicap, and `Cramped` ranks above `Slow`.
- **Fix:** A node also tells its pace. Among full disks, the rule for slow leaders goes by that.
- **Test:** `TestFullDisksDoNotKeepASlowLeader`.
- **Cost:** Two bits in each message between ledgers.
- **A wrong guess:** That renumbered handicaps would mislead a ledger of `c84e5ac0`. Three real ledgers were upgraded one at a time. They refused each other as versions 5 and 6 of replication, the status said so, and the cluster was whole once all had been upgraded.
