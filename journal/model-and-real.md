# Why real fleets read more than the model said

*This still holds.*

On real processes, generated fleets with GPUs read 5.1 a group where the model said 4.5, and `churn` and `cards` were over a tenth from its time. Each side had a fault.

## The worker took groups to be as short as combines

The keys of `bursts` 7, by `capline drill --csv`, showed processors drawing 16 to 30 groups at once, each of minutes, just after they had done a combine.
A worker holds seconds of work ahead, by the mean time of its tasks, and a combine of 50 ms counted in that. One that had finished no group had no pace at the shard either, so nothing stopped it.
The model had always left combines out. Now the worker does too.

| `bursts` 7 on real processes, once each | s | reads a group: the large job; two of the smaller |
|---|---|---|
| before | 131 | 4.53; 4.88, 5.10 |
| a machine takes one task before it has seen a record, and not two; only little jobs go first | 140 | 4.77; 4.94, 5.07 |
| and combines are left out | 118 | 4.21; 4.64, 4.47 |

The second row was meant to be the third. Its change asked the report whether it was of a combine, before the report had its task's name, and its test passed since it built the report itself. The test now finishes a task.
In the model, one task in place of two takes the reads of `bursts` 2, 7, 9 and 10 from 4.32 to 4.26: a processor with two cores had ten documents for them.

## A drill starts with every machine online

The model starts each in its usual state, as the online floor counts it. So a drill has up to twice the machines at first, ends sooner, and has more processors that take a first task.
`-all-online` starts the model likewise. It is not the default, since it would flatter every score against the floor.

## Now

Once each unless two are given, with two drills and other work sharing four cores. Reads are the most of any large job.

| drill | real: s; reads | model with `-faults -all-online` | plain model |
|---|---|---|---|
| `cards` 112 | 228; 4.34 | 216; 4.38 | 229; 4.38 |
| `churn` 3 | 162, 146; 4.39, 4.38 | 122; 4.34 | 138; 4.30 |
| `tight` 1 | 125; 4.09 | 141; 4.11 | 154; 4.12 |
| `bursts` 7 | 122; 4.46 | 107; 4.60 | 151; 4.36 |
| its median trial, s | **20** | 17 | 18 |

Reads now agree. **Time is within a tenth only for `cards`.** A drill ends with its last few groups, so one play says little: the two runs of `churn` had 99.9% of their groups by 130 and 128 s,
and the model has given that drill 138 to 172 s under rules that differ by nothing in the mean. Whether a difference remains beneath that is not known.
In the model `bursts` 7 has slower trials than most seeds, whose mean is 11 s.

## Against `525c1981`

Each commit ran three times, in turn, on a quiet host of 32 cores, and every run passed. `real-work` ran alone, before the changes on this page.
The other three ran side by side, with those changes, and before [the last five rules went](which-rules-stay.md).

| drill | figure | measured | `525c1981` |
|---|---|---|---|
| `real-work`, with a floor of 329 s | s | 371, 371, 371 | 423, 385, 375 |
| | a small job's median, s | 31 to 32 | 39 to 42 |
| `real-fleet` | s | 225, 223, 231 | 229, 225, 229 |
| | reads a group, at most | 4.013, 4.008, 4.012 | 4.014, 4.014, 4.014 |
| | the servers' CPU, s | **548, 549, 518** | 451, 396, 409 |
| `short-sessions` | s | 114, 115, 118 | 126, 123, 126 |
| | reads a group | 4.35, 4.35, 4.35 | 4.38, 4.41, 4.39 |
| `fast-and-slow` | s | 219, 217, 219 | 227, 224, 231 |
| | reads a group, at most | 4.15, 4.18, 4.15 | 4.95, 4.95, 4.85 |

**Not done:** `shared-model` was not compared. Neither the servers' CPU in `real-fleet` was traced, nor why `real-work` ends at the same second each time.
