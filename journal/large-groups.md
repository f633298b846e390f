# Reading large groups once

*This still holds.*

## The problem
On `mixed-bytes`, mail beside scans of up to 2.5 MB, the store served 1.39 times what it held. On `mixed-bytes-tight`, with caches of 192 MiB in all, it served 2.04 times.
The drills' histories say how many groups had had one reader and awaited the other. No cache smaller than that can read each once:

| | scans between their readers, at most | all such groups | the caches |
|---|---|---|---|
| `mixed-bytes` | 1,220 of 2,500 | about 520 MB | 512 MiB |
| `mixed-bytes-tight` | 1,243 of 2,400 | about 450 MB | 192 MiB |

So there were two causes. The window was too wide: it let each owner save up four cards, which at the default cap is 3,200 cards whatever their size, and half a group waits for each card.
And the cache used its room badly, as reading it against those figures showed:

- A pack whose groups averaged over 1 MiB *before compression* was never cached. Scans shrink threefold, so that was many packs of 350 KB records.
- A whole pack also holds groups that nobody has read, and spent ones. That is about twice the memory of holding a record between its readers.
- A load found that it had no room only after the request, when the store had sent much of the pack.
- Any pack could displace any other, and one that went unread for 30 s was dropped, which on a slow upload is normal.
- Six retries were enough to load a pack of mail again.

## The design
Small records are still loaded in whole packs, since requests are their cost. Large ones are loaded whole only while the cache is half empty. Otherwise the keeper reads a record
for its first reader and keeps it for the last. Room is found before the request, a pack in demand is never displaced, and loans take records of up to 16 MiB.

The window now narrows to 32 MiB of groups, and to one card for each owner. [The bound on placement](window.md) does not depend on its width.

## Measurements
Bytes served over bytes stored. One run each, on a busy host: these counts hardly depend on that, but the times did, so none are given.

| | `mixed-bytes` | `mixed-bytes-tight` |
|---|---|---|
| before | 1.39 | 2.04 |
| the cache alone | 1.19 | 1.48 |
| and one card an owner, at 128 MiB | | 1.34 |
| and two cards, at 32 MiB | 1.02 | 1.28 |
| and one card, at 32 MiB | 1.02 | 1.04 |
| after bids and lots had landed: the cache alone | 1.16 | 1.47 |
| **the same, and one card at 32 MiB** | **1.03**, in 5,400 requests | **1.07**, in 9,900 |

The cache's five changes were not measured apart, nor the window without them. The variants are the constants of `internal/policy/window.go`.

**The price of a narrow window** is that owners draw fewer cards at once. Before bids, machines made 23 and 33% more requests. With bids they make 0.4 and 2% more, and reads a group did not rise.
Groups under about 5 KB have the window that they had.

## Not built
- **Spilling to the placer's disk.** It would hide the window's width, but a placer would then need a disk, and its setting would no longer bound what it uses.
- **Dealing a group's second card soon after its first.** That needs almost no cache, but the first reader would know when to ask for the check.

## What is left
The jobs still take 1.7 and 2.7 times the floor. The floor leaves out the uploads: the two small jobs of `mixed-bytes` share 20 Mbit/s, and by estimate need about 70 s to upload, against a floor of 63.
Kept records are on Go's heap, so a placer's peak is above its cache: 299 MiB with 128 on `mixed-bytes`, and 502 with the wide window.
