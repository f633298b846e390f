# Knowing which documents were sent

*Partly replaced by [known-documents.md](known-documents.md).*

## The problem

A cap belongs to one upload. Repeating `submit` opened a second job with no word, and so a second budget for the same documents.

## What identifies a document

| option | why not, or why |
|---|---|
| one fingerprint of the input, as for resuming an upload | Another order, a subset or one added file changes it. |
| its ID | Matters reuse IDs such as `1` or `0001.txt`, and submitting a parent folder changes them all. |
| ID and text together | A renamed export would be new, and it is the text that an owner reads. |
| **its text, with the ID kept beside it** | Chosen. A blank text is known by its ID, since it exposes nothing and is common. |
| asking the cluster | The operator could link a customer's jobs and confirm guessed documents. |

Going by text has a cost: a new batch may hold a copy of an old text under a new ID. Leaving it out would lose its row, and sending it
would expose it again, so `--only-new` runs it on the customer's machine.

The first release kept only IDs, so its jobs are known by those. That can mistake new documents for old. The refusal says that it goes
by IDs, and erring that way exposes nothing.

## The record

This is the record as a profile kept it. [one-budget.md](one-budget.md) moved it into the cluster, and kept the digests.

One file for each job, sorted, at 12 bytes a document: 8 of a keyed digest of the text and 4 of the ID. Comparing is a merge, so memory
does not grow with the profile's history. The record is written before the upload, under a lock on the profile. A job that was never
offered to a cluster does not count, and a later submit of its documents removes it, so that it cannot open afterwards.

With 3 million documents in 768 MB of JSON Lines, on a busy 32-core host:

| `submit` | peak memory |
|---|---|
| keeping the digests through the upload | 472 MiB |
| freeing them first, with two such jobs in the record | 367 MiB |
| repeated, which returns the job | 276 MiB |
