# Uploads over slow links

A client sent twelve packs at once, and a placer held each in one of eight buffers from its first byte until it was stored. Every
test had used a fast link. On a slow one a buffer was taken for minutes, an upload that waited for one looked to its sender like a
dead placer, and `submit` exited with 5 and dropped the uploads that were moving too.

Each customer below uploads 60 MB, in 15 packs, from a network namespace of its own, over a veth link shaped by
`tc qdisc add dev c0 root tbf rate RATE burst 16k latency 100ms`. The link alone takes about 50, 100 and 250 s. One run each.

| customers, link, placers | second release | placers spool | clients ramp up | both |
|---|---|---|---|---|
| 3, 10 Mbit/s, 2 | one fails at 46 s | 55 s | | 56 s |
| 1, 5 Mbit/s, 1 | fails at 44 s, with 1 pack stored | 103 s | | 105 s |
| 2, 5 Mbit/s, 2 | both fail at 49 s | 103 s | | 116 s |
| 8, 5 Mbit/s, 1 | | | 144 s | 124 s |
| 1, 2 Mbit/s, 2 | 3 packs stored after 280 s | 2 packs | | 267 s |
| 8, 2 Mbit/s, 1 | | | two fail at 43 s | 277 s |

Neither change is enough alone, so both are in.

- **Placers spool.** An upload that has not arrived after a second moves to a nameless temporary file, and takes a buffer again only
  to be checked and stored. This also serves released clients. The file gets its full size at once, and a placer with no room for it
  keeps the upload in memory, so it still needs no disk.
- **Clients ramp up.** A job starts with two uploads at once, and each one that ends within 10 s allows one more. Twelve flows on
  2 Mbit/s had stored hardly anything even with buffers to spare, most likely because they starved each other past the client's 5 s watchdog.

On loopback, 600 MB took 5.2 to 6.6 s before and 5.4 to 5.7 s after, in three alternating runs on four cores.

More patience in the client was not built. It would hide a dead placer for longer, and a few slow customers would still make a fast one wait for minutes.

**A wrong start.** The first trial used a throttling proxy on loopback. It failed even where a shaped link does not, since the
sender's socket buffers grew to 1 MB each and took longer than the watchdog to drain. With the ramp, that upload finishes too, in 109 s.
