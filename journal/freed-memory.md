# An ended job's secret leaves the ledgers' memory

*This still holds.*

**Problem.** 70 s after a job was archived, its secret was in the memory of one ledger of three, where a core dump or swap would have it. The promise is a minute.
Go zeroes memory only when it uses it again, and one small job leaves a dozen copies: in decoded calls, in HMAC's pads, and on stacks.

| option | verdict |
|---|---|
| clear each copy by hand | the ciphers' own state is out of reach, and the next change would add a copy |
| `runtime/secret` | made for this, but in Go 1.26 it needs a `GOEXPERIMENT`, which a module cannot set. Use it once it does not |
| `GODEBUG=clobberfree=1`, with `debug.FreeOSMemory` every 10 s | tried in the last release. It cleared the heap, but left copies on the submit's stack in three of eight runs |
| **`clobberfree`, and a zeroed stack under the code that passes a secret** | chosen. In six runs of six the secret, its text, its HMAC pad and all group keys were gone within 40 s of the cluster's start |

The stack is grown before the work and held at that size, since Go leaves a copy behind whenever it moves one. The buffers in which replies are built are cleared after each, and so are 4 KiB of stack: without that, a seventh run found one group key.
A ledger that has dropped a secret makes sure of a collection in each of the next five spans of 8 s, and so adds none while it is busy.

**Costs.** Overwriting took 0.8% of the ledgers' processor time: 0.11 s of 14.4 s in three profiles of a drill with 4,000 machines and 800,000 grants, on a loaded host.
The runtime reads the setting only as it starts, so a ledger executes itself again, in the same process. `GODEBUG=clobberfree=0` turns it off.

**What stays.** Registers, and so what a signal saves of them. A group key on a stack that the collector moved while a reply was being built. The store client's buffers, which have held a job's wrapping key. On Windows the setting must be in the environment.

The wrapping key could not be found again. On a bucket, no ledger had it 18 s after one job's end, nor any of twelve jobs' keys a minute after theirs. Nothing clears those buffers, so later requests probably overwrite them.
