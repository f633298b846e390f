# A suspension of two seconds lifted the limit

**Found by** a model that tested the margin. The limit went from 250 to 339, and two owners who were then merged had 603 groups against a cap of 500.

**Cause.** The shard was told only that an owner is barred, and took a suspended one for gone. Its tasks were also given to new readers at once, which spent reads for good.

**Fix.** The directory says which of the two it is, and a suspended owner counts as one who is away: for a day. Its tasks wait for it if the others cannot spare the reads, and the hour does not count while only suspensions keep the job short.
One pure type, `job.Outlook`, now gives the limit, the hold for too few owners, the number that is missing and a rerun's plan.

**Cost.** A job that needs suspended owners waits for them, for up to a day or until it is resumed. The feed has one more field, which stays out of the log.

**Looked into.** A long suspension still costs reads, since its tasks go to others whenever the job can spare that: 0.04 to 0.5 a group in 36 seeded runs of 45 minutes. No limit rose in any.

**Test.** `TestNoSuspensionRaisesALimit`, seeded, with changes of leader and suspensions of up to two hours.
