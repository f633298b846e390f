# Runs that later ones have replaced

*A record of what was found at the commits that it names.*

The host and the method are those of [Performance](../docs/performance.md).

## `real-fleet` against `73d01d6`

The two commits ran in turn on an idle host, three times each.

| drill | figure | measured | `73d01d6` |
|---|---|---|---|
| `real-fleet`, at `e7c4e124` | time over the floor, where the aim is 1.15 | **1.176, 1.170, 1.191** | 1.185, 1.166, 1.176 |
| | the servers' CPU, s | 337, 347, 411 | 483, 440, 435 |
| | reads a group, at most | 4.016 | 4.010 |

## Against `7781b03`

`7781b03` and `d5ed10f` ran in turn on an idle host, three times each.

| drill | figure | `d5ed10f` | `7781b03` |
|---|---|---|---|
| `real-fleet` | seconds | 224, 221, 219 | 223, 225, 222 |
| | server CPU a grant, µs | 68, 68, 68 | 69, 65, 67 |
| | a ledger's peak memory, MiB | 1,001, 1,040, 1,048 | 1,006, 997, 987 |
| `capacity` | seconds | 11.5, 11.4, 10.6 | 15.1, 13.5, 13.7 |
| | the median wait for a task, ms | 688, 675, 617 | 242, 87, 199 |
| | a ledger's peak memory, MiB | 974, 984, 984 | 904, 897, 904 |
| | a placer's, without its packs | 145, 149, 137 | 116, 116, 112 |

## `real-fleet` against `59ac79b`

Commit `23c00a0` and that release ran in turn on an idle host, three times each.

| what | `23c00a0` | release | aim |
|---|---|---|---|
| time over the floor | **1.180, 1.162, 1.175** | 1.171, 1.173, 1.170 | 1.15 |
| reads a group, at most | 4.009 | 4.008 | 4.02 |
| server CPU a grant, µs | 74, 63, 64 | 176, 157, 154 | half |
| requests a grant | 0.27 | 0.77, 0.70, 0.70 | 0.4 |
| messages a grant, both ways | 1.7 | | |
