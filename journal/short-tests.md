# A short tier of tests

*This still holds.*

## The problem
The whole suite took over 15 minutes on a shared 32-core host. So changes were tried only against their own packages, and ten tests failed once they were put together.

## What is left out
`long.Test` skips under `-short`, and the costly rigs call it, so a new test on one of them needs no thought: real clusters, earlier releases, SeaweedFS,
modules built from Go, planted bugs, the simulator's seeds and scenes, and the policy's fleets of 100 machines or more. The README's first command still runs its job on real processes.

| option | why, or why not |
|---|---|
| a skip in each slow test | Hundreds of places, which new tests would forget. |
| a list of quick packages | `internal/cli` and `internal/policy` hold both kinds. |
| **skips in the rigs** | Chosen. A test whose later subtests use an earlier one's files must skip as a whole. |

The short tests took 433 processor-seconds, compiling aside, and the slowest package 119 s, at a load of 300 to 550 on those 32 cores. They were not timed on an idle host.
They would have run four of those ten. The other six need real clusters, so the tier does not replace the suite.

## What the ten showed
- **A caller could take its own hanging up for an answer.** A server that ended an empty reply as the connection closed was sometimes heard first. The eight lost seconds then counted against the call's patience.
- **The test of running ledgers behind their marks** put back ledgers and store together as its set-up, under machines that had seen the future. Their stamps stopped the cluster, rightly.
  Where that came late the test could pass with no mark read. The machines now forget the future too, and the test demands the mark's own words.
- One message advised half a command. The rest were a dead link, rows of known issues with no test, and inputs that now count as sent or need `--joined`.

## A stall beside a frozen placer
A second run of the suite failed `TestHawkedBidsAndRacingSubmitsBreakNoPromiseWhileServersFail`, seed 1, and 4 of 18 further runs stalled at the same fault: one placer is frozen while every ledger restarts twice.
In two of those, 22 s after the freeze, only 22 and 23 of 50 machines were at the two live placers, which were fit. The muster wanted 28 owners, and its minute is as long as the test waits.
In another of the four, no customer was told of the rollback within a minute. The test is unchanged, and the product has two fixes.

- **The machines.** The first guess was that their tries to escape had backed off. A trace showed no such tries: they did not doubt the placer, and left only to go home. By the code, a placer that is crowded for a moment, as after a restart, asks for 90 s without a ping, and one that then freezes never takes that back.
  Crowding now multiplies the usual quiet by four. That is 20 s for a small placer, and 90 s as before from 5,000 machines. `scripts/overload` has not been timed since. The seed then passed 12 runs of 12.
- **The customers,** by reading. A placer needs the ledgers' leave to store a manifest, and answers 503 without it, whatever the reason. So a submit that met a rollback there waited out all its patience. It now asks the ledgers every 5 s. That was first a call for a ticket, by which each lane wrote to the store, so it now only asks who it is.
