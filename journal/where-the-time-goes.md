# Where the time goes

*This still holds.*

## The problem

A drill gave a run's time, its floor and one share of busy cores. That could not say whether machines waited for servers, for input or for each other, nor why a run's end was slow.
So a drill now [samples what every core does](../drills/README.md#where-the-time-goes), and follows each machine's last task.

## The runs

`a73f8400`, which is release `525c1981` with that sampling, on one idle host of 32 AMD EPYC cores that ran the servers and the simulated fleet. Each cell has three runs.

- **`brackwater-fifty`** is the brief at full size: fifty jobs of 600,000 groups, or 150 million documents, on 40,960 machines of 22,000 owners. Its tasks take no time, so it pushes the servers to their limit.
- **`real-work`** has the same number of machines, with 289,263 cores, and 1.6 million groups whose tasks take a 40th of a language model's time. A tenth of the machines pause for 90 s, two owners merge, every server loses power for 15 s, and a zone is lost.
  It is a 25th of the design's million machines, which were not run.

| | `brackwater-fifty` | `real-work` |
|---|---|---|
| **seconds** | **171, 184, 174** | **388, 385, 374** |
| **the limit**, s | **40** for the servers alone, and **103** beside the simulated fleet | **242** if no machine left, and **329** with their absences |
| time over the limit | 4.3, 4.6, 4.4; and 1.66, 1.79, 1.69 | 1.60, 1.59, 1.55; and 1.18, 1.17, 1.14 |
| *phases: half of the machines / 90% / the last, s* | | |
| first key | 50 / 58 / 82; 68 / 69 / 82; 65 / 66 / 98 | 3.8 / 4.3 / 327; 4.3 / 4.9 / 340; 4.4 / 4.9 / 329 |
| last key | 169 / 171 / 171; 183 / 183 / 184; 173 / 174 / 174 | 316 / 335 / 388; 317 / 336 / 385; 315 / 337 / 374 |
| last group's result | 169 / 169 / 171; 183 / 183 / 184; 173 / 173 / 174 | 328 / 345 / 388; 329 / 346 / 386; 327 / 344 / 374 |
| last result, combines too | 169 / 171 / 171; 183 / 183 / 184; 173 / 174 / 174 | 329 / 345 / 388; 329 / 346 / 386; 328 / 345 / 374 |
| **the long tail**, s | 0.2, 0.7, 0.2 | **43, 39, 29** |
| half, 90% and 99% of the groups accepted, s | 123 / 162 / 170; 135 / 174 / 184; 128 / 165 / 174 | 193 / 315 / 338; 194 / 314 / 338; 193 / 314 / 337 |
| *single requests: the median / the slowest 1%* | | |
| an idle core's wait for a key, s | 0.72 / 10.6; 0.78 / 11.2; 0.74 / 11.7 | 0 / 11.5; 0 / 11.8; 0 / 11.8 |
| a small job, from submit to its end, s | none | 41 / 61; 42 / 60; 41 / 58 |
| *the cores' time until 90% had finished, by speed* | | |
| computing | 0.4, 0.4, 0.3% | 59.1, 58.8, 58.9%, of which 94% was needed |
| sending: a result is not yet acknowledged | **54, 49, 48%** | 1.0, 1.0, 1.1% |
| receiving input | under 0.05% | under 0.05% |
| on disk | none: simulated machines have no disk | none |
| waiting for work that it had asked for | **45, 51, 52%** | **23.5%** each time |
| offline; paused; cut off from the placers | none | 10.5%; 2.5%; 3.3% |
| *why the last tenth of the machines was last* | | |
| a retry or a copy, after a fault or delay elsewhere | 0 | **49, 58, 64%** |
| more work | 0 | 28, 23, 20% |
| a slower machine | 0 | 13, 10, 9% |
| waiting for others: a combine | **100, 86, 100%** | 9, 8, 7% |
| dealt late, or held up on its machine | 0, 14, 0% | 1.5, 1.2, 1.1% |
| *the servers* | | |
| CPU a grant at ledgers and placers, µs | 26.6, 25.2, 23.6 | 217, 216, 217 |
| a ledger's peak memory, MiB | 4,370, 4,432, 4,494 | 713, 715, 687 |

Every promise held in all six runs. **The third of `real-work` failed its drill:** one small job of 120 took 161 s, where the limit is 90. Other tenants kept that run's processors waiting for 258 s in all, against 13 and 8. Its cause is not known.

## How the limits are counted

- **`brackwater-fifty`** makes 60.9 million grants. The lines of [the servers' roofline](server-cpu.md#the-roofline) add up to at least 21 µs a grant, which on 32 cores is 40 s. That is this design's limit, from profiles, and not the processor's.
  The simulated fleet took another 33 µs a grant on the same cores, which makes 103 s. Customers' uploads are not counted.
- **`real-work`** has the drill's floors: the time that its cores need to run each group twice, with no owner past its limit. The second counts each machine by its long-run share of time online.
  That one is a little too kind. All machines start online, so they were offline for 10.5% of the time, where about 19% is their long-run share. The true limit lies between the two, and neither counts the faults.

## What it says

1. **At full size nothing is dealt for the first 50 to 68 s,** which is a third of the run. A job opens only once its list of documents is stored, and those lists come to about 9 GB. That [was the cause](cost-of-waking.md#capacity-still-costs-more-because-of-its-lists) in a smaller drill, and was not traced again here.
   The same drill took 129 s at `23c00a0`, before it sent lists. Lists are growing, so this wants mending first: the work of sealing and uploading must go side by side.
2. **After that, machines mostly wait for their results' acknowledgements.** The host's processors are then the limit, and the simulated fleet takes more of them than the servers. There is no tail. So give the servers less to do for each grant, and use more shards for one job.
3. **With true tasks, the idle quarter is mostly the cap at work.** The needed work is about 192 s of the whole fleet, and 242 s once no owner may pass its limit. So a fifth of the fleet's speed belongs to owners who may not use it, and no coordination gains that.
4. **What a scheduler can gain is the tail,** of 29 to 43 s, in which 1 to 2% of the fleet computes. Over half of its machines run a retry or a copy, and a quarter a long task. Start those sooner, on quicker machines.
5. **Small jobs wait 41 s at the median,** and that is where users would notice a gain most.
6. A ledger's peak has passed the 4,096 MiB that was aimed at, from 3,768.

## Again, at `d2619d0f`

Three runs of `real-work` on 16 cores, [with the release's on the other 16](against-the-eighth-release.md). All passed. `brackwater-fifty` was not run again.

| | `real-work` |
|---|---|
| **seconds** | **383, 380, 387** |
| over the limits of 242 and 329 | 1.58, 1.57, 1.60; and 1.16, 1.16, 1.18 |
| *phases: half of the machines / 90% / the last, s* | |
| first key | 8 / 10 / 341; 6 / 7 / 351; 5 / 6 / 338 |
| last key | 320 / 350 / 383; 315 / 344 / 380; 317 / 345 / 387 |
| last group's result | 321 / 351 / 382; 314 / 345 / 379; 323 / 343 / 386 |
| last result, combines too | 328 / 353 / 383; 321 / 348 / 380; 325 / 348 / 387 |
| **the long tail**, s | **30, 32, 39** |
| half, 90% and 99% of the groups accepted, s | 207 / 326 / 353; 201 / 320 / 348; 201 / 321 / 352 |
| an idle core's wait for a key: the median / the slowest 1%, s | 0 / 16.2; 0 / 15.0; 0 / 15.5 |
| *the cores' time until 90% had finished* | |
| computing | 55.7, 56.7, 56.4%, of which 97 to 98% was needed |
| sending | 2.1, 1.9, 2.0% |
| receiving; on disk | under 0.05%; none |
| waiting for work that it had asked for | 24.5, 24.0, 24.2% |
| not asking | 1.0, 0.8, 0.9% |
| offline; paused; cut off | about 10.6%; 2.5%; 3.6% |
| *why the last tenth was last* | |
| a combine | 29, 29, 41% |
| dealt late | 25, 30, 18% |
| more work | 27, 22, 20% |
| a retry or copy | 17, 13, 20% |
| a slower machine; held up | 1, 5, 1%; 1% or less |
| CPU a grant at ledgers and placers, µs | 231, 222, 227 |
| a ledger's peak memory, MiB | 827, 898, 857 |

Retries and copies are now about a sixth of the tail's machines, where they were over half, but the tail is nearly as long. Combines, late tasks and long ones stand in the way.

## Options for the measuring

| option | why, or why not |
|---|---|
| account for each change of a core's state | An idle machine has no change, so its time would be booked late, and the agent would need a hook at each of its stages |
| work it out from the history of keys and reports | That cannot tell waiting for input from waiting for work, nor see a machine that is cut off |
| **look at each machine once a second** | Chosen. It takes one lock a machine. `real-work` took 374 to 388 s with it, where [earlier runs](earlier-figures.md#long-tasks-and-small-jobs) took 372 to 391 |
