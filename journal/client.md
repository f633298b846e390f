# The client: sealing, resuming and results

*Partly replaced by [upload-while-dealing.md](upload-while-dealing.md) and [summary-from-rows.md](summary-from-rows.md).*

A customer submits 3 million documents in under 512 MiB, may be interrupted at any moment, and must get results back under IDs
that never left its machine.

## Resuming

Records are sealed with random nonces, so sealing the same input again gives other packs. Three ways to resume were weighed; only
the last was built.

| way | why not |
|---|---|
| derive nonces from the group, so that packs repeat and `HEAD` finds them | input edited between two runs would reuse a GCM nonce under one key |
| note each pack after its upload is confirmed | a pack that was uploaded but not noted could be sealed again from edited input. The store would hold two genuinely stamped versions of a group, and a placer could choose between them |
| **note each pack, with a digest of its plaintext and IDs, before it leaves the machine** | costs a synced file for every 4 MiB, and a resume reads the input from its start |

A resume compares digests, asks the store for each noted pack, and seals again only those that are missing. It needs nothing of
an input but that it repeats. The same files hold the document IDs. On a real cluster, a submit of 187 packs killed after 110
carried on and left exactly 187 in the store.

Two things were added after the first version:

- The folder remembers the cluster's incarnation, and the hash of every manifest that it offered. Without the first, the same secret
  could open a second budget on a restored cluster. Without the second, an audit could not tell that the operator had swapped in
  a manifest with a higher cap.
- The folder is locked. Two runs could otherwise overwrite each other's list of manifests, and an honest cluster would fail its audit.

## Memory

**A wrong guess.** Sixteen packs in flight, each in memory twice, is 160 MiB, and the first real submit peaked at 251 MiB. That was
only because intake was too slow to fill the pipeline. Once it read in parallel, the peak was 588 to 631 MiB.

| change | peak, 3 million documents |
|---|---|
| `sync.Pool`, which can keep a buffer for each core; 16 packs in flight | 588 to 631 MiB |
| a bounded list of spare buffers; 12 packs in flight | 458 MiB, of which about 220 live |
| and the command collects at 40% growth instead of 100% | 309 to 359 MiB |

## Time

`go test ./client -run '^$' -bench Job -benchtime 1x`: five 250-byte documents a group, two placers' real upload paths over TLS into a
folder store, and a stand-in ledger that serves full pages of results. Two runs on a shared 32-core host, at load averages
of 140 to 180 and of about 100.

| step | 600,000 groups (0.8 GB) | 6 million (7.9 GB) |
|---|---|---|
| seal to the local spool | 0.85, 1.7 s | 15.5, 8.4 s |
| upload the spool and submit | 0.89, 0.67 s | 14.3, 6.7 s |
| seal, upload and submit in one pass | 1.0, 0.83 s | 19.3, 10.7 s |
| download, open and sum up every group's result | 1.0, 1.0 s | 9.5, 4.5 s |
| download, open and label every document | 1.4, 1.2 s | 12.2, 7.8 s |

In the first run the steps that write to disk took 16 to 19 times as long for ten times the data, and in the second 5 to 13 times.
The disk was shared too, and gave between 239 MB/s and 1.8 GB/s that hour, so the difference is most likely the disk's.

Opening a result costs about 4 µs, mostly in setting up AES-SIV for its own key, so pages are opened on all cores.

## The final fold

The ledger promises that accepted combines cover each group once, but the fold checks that anyway. A combine that overlaps another, is
disputed, failed or malformed is passed over, and its groups' own results are used. So one code path serves finished jobs, running
ones and jobs without a combine. A result that colluding owners agreed on and that does not open marks its own group as failed,
and does not end the download.
