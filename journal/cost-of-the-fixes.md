# What the fixes since `c84e5ac0` cost `real-fleet`

*A record of what was found at the commits that it names.*

`c84e5ac0` and `ab7c3d29` ran in turn on 32 cores, three times each. Other tenants slowed the second run of each, and that of `ab7c3d29` badly.

| | `ab7c3d29` | `c84e5ac0` |
|---|---|---|
| seconds, where the floor is 188.7 | 223, 234, 226 | 222, 223, 221 |
| reads a group in the worst job, where the drill allows 4.02 | **4.065, 4.107, 4.022** | **4.023**, 4.013, 4.014 |
| the servers' CPU, s | 393, 489, 375 | 378, 352, 352 |
| a ledger's peak memory, MiB | 1,066, 1,026, 1,020 | 1,058, 1,009, 1,024 |
| a placer's own, MiB | 424 to 452 | 181 to 237 |

The drill failed for its reads alone, in the runs in bold. The cause has not been traced, nor that of the placers' memory. The changes to waits, retries and placers' queues are the first to look at.
That was the known issue `real-fleet-spends-more-reads`.

## After the fixes to flow

The same comparison, three times each:

| | `d2c744cf` | `c84e5ac0` |
|---|---|---|
| seconds | 222, 228, 226 | 222, 224, 227 |
| reads a group in the worst job | **4.042, 4.068, 4.070** | 4.015, 4.016, 4.012 |
| the servers' CPU, s | 400, 396, 421 | 371, 353, 385 |
| a ledger's peak memory, MiB | 1,067, 1,035, 1,051 | 1,003, 1,006, 1,024 |
| a placer's own, MiB | 201, 195, 205 | 190, 209, 243 |

So the placers' memory is mended. The reads [were mended later](bugs/ledgers/real-fleet-spends-more-reads.md#the-reads).

## After the fix to the reads

The same comparison, three times each with no warm-up, of `capline drill drills/real-fleet.json --out DIR`:

| | `dce0a3de` | `c84e5ac0` |
|---|---|---|
| the drill's exit code | 0, 0, 0 | **1**, 0, 0 |
| seconds | 225.2, 225.5, 226.3 | 221.1, 225.4, 222.3 |
| reads a group in the worst job | 4.015, 4.011, 4.014 | **4.032**, 4.014, 4.018 |
| the servers' CPU, s | 400, 371, 397 | 400, 355, 349 |
| a ledger's peak memory, MiB | 1,064, 1,062, 1,047 | 1,025, 1,047, 1,060 |
| a placer's own, MiB | 171, 198, 198 | 212, 194, 217 |

The one failure was for one job's reads, and no other check failed. Three passes do not show that `dce0a3de` never fails so.
By the medians the fixes cost 3 s, or 1.4%, and 12% more of the servers' CPU. The ranges of both overlap, but both medians were also higher in the two comparisons above, so some cost is likely. Its cause has not been traced.
Memory is about the same. Both commits miss the aim of 1.15 times the floor, which is 217 s.
