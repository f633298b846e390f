# Caches for a moving window

*This still holds.*

## The problem
Placers' caches were built for [uniform draws over a whole job](ciphertext-delivery.md): a pack was read by range until it had earned its place, and runs of 64 packs
had [one keeper](shared-caches.md). Real input is many times the caches, so nearly every grant was a request to the store.

Dealing from a window changes what is known. A pack is wanted soon after the one before it, by a known number of readers, and then never again.

## The design
Each pack has a keeper. It loads the pack at its first use, and the next one that it keeps at that same moment. Every delivery passes through the keeper, so it can
count them, and it reads stragglers by range for the others, since it has the index already.

A card stays in the window for a time that is exponential, so a pack's last card outlasts its average one about fivefold. Once half of a pack's groups have had all
their readers, the keeper copies out the rest and frees the pack.

## Measurements
`real-bytes`: 6.4 GB of mail, 2.1 GB stored, four caches of 128 MiB, a store that answers after 30 ms, and a floor of 111.2 s. One run each, from the patches in
`experiments/window-caches`, on one host of 32 cores that was busy with other work. The store's counts hardly depend on that, and the times do.

| | load average | seconds | the store served | requests a group | a placer's peak |
|---|---|---|---|---|---|
| **a window, shared caches, spent records dropped** | 62 | 130.8 | **1.00 times** | **0.035** | 135 MiB |
| the same, keeping whole packs | 86 to 62 | 131.4 | 1.04 | 0.062 | 271 MiB |
| the same, with the caches apart | 241 to 220 | 136.0 | 4.95 | 1.02 | 258 MiB |
| the whole deck, with shared caches and ranged reads | 220 to 86 | 150.6 | 2.54 | 1.44 | 195 MiB |

Apart, each placer loads every pack, cannot tell when a record is spent, and so loses packs that it still needs. The whole deck also deals nothing for the first 22 s.

Whole packs meet the target of 1.3 times and 0.1 requests here, but only by filling the caches. Dropping spent records costs about 40 lines and halves the memory, which is what more jobs at once will need.

With tiny groups a record from the cache costs about what it did. `BenchmarkResident`, the least of 24 short runs at a load average near 100, in ns:

| | 256 bytes, alone | in a hand of 8 | 1,200 bytes, alone | in a hand of 8 |
|---|---|---|---|---|
| before, on uniform draws | 1,329 | 462 | 1,428 | 718 |
| now, on 50 windows | 415 | 382 | 934 | 892 |

## What was removed
Rent before a pack's first load, the count of placers that it needed, jobs' heat, asking the kernel which files it has cached, overlapped cache misses, and borrowers'
own copies of tiny groups. Rent remains for a second load, so that a wave of retries does not cost a request each.

A lent record was compared with the store once in 64 loans. Loans now have one or two records, so by arithmetic that alone would have taken about half of the allowed requests. It is now once a second.

## What is left
- A pack whose groups average over 1 MiB is not lent or cached, so the store serves it once for each reader.
- A keeper that restarts loads its packs again and has lost its counts. In `upload-faults`, where placers die or freeze three times in 41 s, the store served 3.3 times the stored bytes.
