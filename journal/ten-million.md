# One job of ten million groups

*This still holds.*

## The problem
On four cores [a job in slices](one-job-in-slices.md) was slower than the release's, and no whole host had run one. The aim is half of `525c1981`'s time from `submit` to a verified audit, by `scripts/one-job`.

The first look was at four million groups on 60,000 machines. The host has 32 threads, which the servers, the simulated fleet and the customer share. Other tenants kept it waiting for about a quarter of its time.

| seconds | `525c1981`, one run | six slices, three runs | then ten million, after the changes below, one run on a quiet host |
|---|---|---|---|
| until the job opens | 29 | 38, 39, 38 | 50 |
| dealing | 47 | 34, 33, 33 | 51 |
| `results` | 35 | 21, 18, 18 | 29 |
| `audit` | 27 | 5.4, 5.7, 5.9 | 9.5 |
| **all** | **138** | **99, 95, 94** | **140** |
| `submit`'s processor time for a group, µs | 55 | 111, 123, 114 | 64 |
| the ledgers' | 45 | 69, 63, 63 | 54 |

So slices did speed up the dealing and the audit. Half of what was left lay before the job opened, or in one goroutine of `results`.

After the changes, [three runs in turn with the release](../docs/performance.md#one-job-of-ten-million-groups) took 0.61, 0.50 and 0.57 of its time, which misses the aim.

## The roofline
At ten million a group takes 236 µs of processor time: 84 in the simulated fleet, 64 in `submit`, 54 at ledgers, 19 at placers, 9 in `results` and 5 in the audit. On 32 threads that is 74 s, and the run took 1.9 times that.
The dealing is at its bound, with about 32 threads busy, of which the fleet has 18. The rest is what runs on one core or waits for a disk: about 30 of the 50 s before the job opens, and most of `results`.

## The changes
The whole host ran them only together. Figures for one alone are from single profiles of a million groups on four busy cores.

| change | why | by itself |
|---|---|---|
| 20% of garbage while a large input is listed, where it was 3% | each collection stops all cores, and on 32 `submit` took twice the processor time that it did on four | none on four cores, where its memory went from 204 to 300 MiB with the next two |
| 4 more packs at once for each further slice | a pack took 1.5 s, of which 0.4 were work, and dealing ended a second after the upload | not measured alone. Dealing still ends so, now with no core to spare |
| read a text's slots together before its runs are counted, and keep no sieve for short texts | atomic operations and probes, most of them on one shared table, were 66 of 457 processor s on 32 threads | probes and those reads: 2.7 → 2.5 s on four cores, which share a cache |
| allocate nothing to find that a document has no columns | every pass did it twice | 1.3 → 0.3 s or less |
| open pages, work out outcomes and order rows on separate goroutines, and spare the heap for a group of one | one goroutine did the last two | the busiest: 2.25 → 0.97 s |
| tally an archive while it is written, and read it back while it is checked | `results` waits for it | not measured alone |

The imprint was suspected of delaying the first key. It takes 2.2 of the 50 s, so it stays where it is.

## Not taken
| option | why |
|---|---|
| one pass for fingerprints, sketches and the imprint | a pass takes about 2 s on 32 threads |
| seal into the spool while the list is made | it would take a tenth off the dealing's processor time, and write the input to disk once more |
| compress no tiny group | about 6% of the dealing's processor time, mostly the simulated fleet's. A customer's link would pay |
| lift the bar of a merged owner once the limit has risen | no slice knows the others' limits, so it takes a new command, event and rule of the audit. The bar costs a job one owner at most for each that was merged |

## Left
- The list has 1.7 GB. Writing and syncing it takes 9 s, and sending it about 7. The scan takes 6 s and the record of rows 5, mostly on one core.
- `results` spends about 11 s before its first row: on the IDs' check, the archives, the combines and the fetch, one after another.
- **Jobs in one piece cost the ledgers more than in the release:** [about a third more](earlier-figures.md#against-525c1981). [Profiles](against-the-eighth-release.md#why-the-ledgers-cost-more) put most of that on the copies of lists, and less on the log in the store.
