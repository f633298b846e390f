# A day's outage of the servers lifted a job's limit to the cap

**Found by** a model that tested the margin with the servers' clocks set forward. Owners who had just gone offline were absent two minutes after the servers' return.

**Cause.** Only the directory's leader knew of outages, and only of those that it had seen. Nothing recorded when the directory last listened.

**Fix.** The directory keeps that time. A leader's first record of presence, and each one in an outage of the fleet, moves on the time since when every owner has been away. So no later leader has to know.

**Cost.** While any owner is away the directory writes an entry every ten minutes, and an election adds up to that much to an owner's day. The directory's entries and snapshots gain fields.

**Test.** `TestAnOutageOfTheServersCountsTowardNobodysDay`.
