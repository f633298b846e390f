# Dealing a job while it uploads

*This still holds.*

## The problem
The seed covered every pack's hash, so nothing was dealt until the last byte was stored. On `real-bytes` each upload takes about 22 s of a floor of 111 s.
[window-caches.md](window-caches.md) has what that costs.

## The header
A job now opens from a header: its terms, count of documents, nonce, a keyed digest of the input, and each pack's groups and largest size. All of that follows from
the sizes that the scan already has. The ledger records packs in order, each once it has read that pack's first 32 bytes from the store. Reading a whole pack to hash it would
double what the store serves, so the hash in the transcript is the one that a placer checked and the customer passed on. Stamps, not that hash, prove an input genuine.

## How a placer finds a pack
These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| the ledger sends each pack's hash with its grants | 32 bytes on the hot path for every grant, and a table of hashes in the kernel |
| packs named by hash, and an index blob that the ledger writes for each | One more write and read for each pack. A ticket could also store any number of packs, so no quota would hold. |
| a fixed count of groups in a pack | Groups differ in size by a million times, so a pack would have no bound. |
| **packs named by their first group, written once, and listed in the header** | |

Sealing uses random nonces, so a resumed upload makes other bytes than those that may already be there. The placer therefore answers with the hash of what the store holds.
A digest of each pack's plaintext is saved before it leaves, so the two never differ in their documents.

## The shuffle
The upload's order is the order of dealing, so it is a permutation keyed by the job's secret. That needs random access to the input. `submit` has it from its scan, and
starts at once. A program's input that can only be read in order is first sealed into a scratch file.

Results and IDs come back through a scratch file too, at 12 bytes of memory a group each. Holding them would have been simpler, but a job may declare 8 KiB a document.
For 3 million documents `submit` peaked at 349 MiB, and reading their labels took 1.8 s (`BenchmarkJob`, load average near 100).

`Results` keeps the input's numbers. With the cluster's, a program written for unshuffled jobs would have given each result to the wrong group, in silence.

## What failed
- Packs took their turn on the link as they came out of sealing, so the first could leave last of a dozen, and nothing was recorded meanwhile. They now start in order.
- A resumed upload first sent every pack that the ledger had not recorded. On a quick link the records trail far behind: after 126 of 231 MB, it sent another 162. It now asks for each pack first.
