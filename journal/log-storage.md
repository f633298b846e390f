# The Raft log, and what an entry costs

*This still holds.*

## The problem
Each batch of grants is one entry, so CPU per entry decides CPU per grant. The starting figure was 307 µs for 16 KiB on three
replicas, at 7,800 entries a second. The log must also tell a torn write from damage, survive being copied file by file
while in use, and run on a simulated disk.

## Format
Each group has its own folder of 16 MiB segments and a snapshot. etcd's WAL package and Pebble were not measured: the first
has no seam for a simulated disk or for reading old entries back, and the second has goroutines of its own, which would end exact replay.

- One write is one checksummed frame and one sync. Only a file's last frame can be torn, so a good frame after a bad one means
  damage. A flipped bit in the very last frame looks like a torn one. That makes an old disk, which recovery handles.
- Every step records the term, vote, commit index and the position that it follows. So replay sees a missing segment, and no file
  is ever truncated or rewritten after a restart.
- Damaged files are set aside until peers have repaired the replica.
- Only 8 MiB of entries stay in memory. Snapshots stream in checksummed 256 KiB frames, on disk and on the wire.
- A snapshot is taken when the log passes twice the last one's size, with a floor of 64 MiB. It is also taken on request, and after a
  minute or more of any activity, so that a shrunken state frees its disk. One group of a node snapshots at a time. The old log stays for
  10 s more, and longer while a follower is being fed from it.

## Cost
`go test ./internal/ledger/replica -run '^$' -bench Commit`: three nodes, six groups, TLS, real syncs, 16 KiB entries. CPU is the
sum of all three replicas. These are medians of three alternating runs on 32 cores that were badly overloaded (load average
about 200), so compare the rows and ignore throughput.

| design | µs per entry, 1 in flight per group | 16 in flight |
|---|---|---|
| first version | 1,213 | 341 |
| a spare follower is fed once a tick | 917 | 303 |
| and direct writes into zeroed space | 605 | 258 |

The first version already dropped Raft's messages that only announce a commit, skipped the sync for a commit index alone,
and had no Raft goroutine: whoever holds a message steps the replica under a mutex. Its profile was 57% system calls and 31% `fdatasync`
alone, against 11% for Raft and all our logic. The wrong guess was that allocations would matter. There are 200 an entry, and they cost 5%.

An entry of 200 bytes costs 428 and 106 µs (one run, load average 95). **An entry's cost is mostly fixed, so fewer and larger entries are what saves CPU.**

### The spare follower
A quorum of three needs one follower. A busy leader streams to whichever is furthest ahead, and sends the other its entries every 25 ms
in one message. If the first stalls, commits wait up to that long, and then the two swap. Durability is unchanged.

### Ways to make a write durable
`experiments/log-writes`: 18 writers on ext4, CPU µs per write, two runs at load average about 20.

| method | 4 KiB | 16 KiB | 256 KiB |
|---|---|---|---|
| append, `fdatasync` | 208, 185 | 189, 197 | 325, 317 |
| `fallocate` first | 178, 134 | 145, 176 | 291, 256 |
| overwrite a filled file | 176, 158 | 186, 160 | 247, 250 |
| `O_DIRECT`, append | 191, 222 | 210, 190 | 256, 283 |
| `O_DIRECT`, `fallocate` first | 181, 185 | 134, 162 | 233, 261 |
| **`O_DIRECT`, overwrite a filled file** | **95, 97** | **94, 96** | **138, 127** |

Only both together help, and they also halve the latency. So on Linux a small write that reaches the end of the file carries up to 512 KiB
of zeros with it. That writes the log's bytes twice, but needs no pool of recycled files and no change of format. Large writes skip it.

### What did not help
TLS makes one system call per 16 KiB. Gathering its records into one write changed nothing at 64 KiB an entry (1,532, 1,321 and
1,122 µs without; 1,589, 1,316 and 1,261 with, on a busy host), so it was removed. One log shared by a node's groups would share syncs, but ties
their compaction together. It was not built.

## Repair under load
`-bench Repair`, two runs each at load average about 150. Heap is for all three nodes.

| follower needs | time until cleared | longest commit meanwhile | elections | heap |
|---|---|---|---|---|
| 40,000 entries from the log | 0.29, 0.44 s | 61, 102 ms | 0 | 105 MiB |
| a snapshot of 1 GiB | 5.8, 3.8 s | 116, 69 ms | 0 | 117 MiB |

Known limit: Raft reads old entries synchronously, up to 8 MiB at once, so a leader feeding a lagging follower from a very slow disk
pauses while it reads, and so do the node's ticks. That can cost an election, never an entry.
