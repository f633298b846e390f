# A job's folder is deposited in the cluster

*This still holds.*

## The problem

A model's study of users found that a second container with the shared login got exit code 4 from `results`, `rerun` and `finish` for any job of the first.
The job's secret and its IDs were only in the folder that `submit` had made, so they died with that container.

## What is stored

The options were reasoned through, and only the last was built.

| option | why not |
|---|---|
| derive each job's secret from a customer's key | It gives no IDs, and a key that cannot be replaced opens every later job. |
| one archive of the folder, written again at each change | Two profiles would overwrite each other, the ledgers' copies assume that a key has one value, and a large upload changes the folder thousands of times. |
| a blob for each file | A terabyte has 250,000 parts, each with a synced copy on two ledgers. Files that change need an order anyway. |
| **numbered entries that are only created, each with some files** | The store's conditional create orders two writers. The loser reads the winner's entry before it tries the next number. |

An entry's end travels in its head, so a small one is one call. The head counts the pieces before it, and each piece has its job and place as associated data.
No chain of hashes links the entries: a server could cut a chain's tail just as well, and the folder's own checks already name what is missing.
Damage is mended by a further entry that has the whole folder, since nothing can be replaced.

Deposits lie on the customer's shelf beside its lists, so the quota's measure, the ledgers' copies and the rotation of the secret cover them unchanged. The directory's format did not change.

The imprint is left out. It has 2 bytes for every 19 letters, which would have added a tenth of the input to what must be sent before the job opens, and `MakeImprint` existed already.
The module and its data are fetched from the job's own blobs.

## Keys

| choice | the other way | why |
|---|---|---|
| a new random key | derive it from the key to the lists | Logins that were shared to submit with would have come to open documents. |
| a random key for each job | derive that from the job's secret | The ledgers see the secret. |
| the new key's record has the earlier keys, sealed | wrap every job again, and then switch | A replacement is whole after one write, so an interruption loses nothing. The jobs are wrapped again afterwards, only so that the store has nothing under the old key. |
| a login with a replaced key cannot submit | let it go on with no deposit, or seal to a public key | A container would lose its job in silence. And only the leaked key could vouch for a new public one. |
| the cluster asks for a proof of the present key | rely on the sealing alone | The old key is refused at once, and a reissued token gets no ciphertext. |

## Two profiles on one upload

A part was always saved before its pack left, so that no group is sealed with two contents. Depositing each first would put a round trip before every pack.
But the command's fingerprint, and the digest of a program's staged input, already pin all contents, and those are deposited before the job opens.
So only a program that gives its own `Fingerprint` waits before a pack leaves. All others wait before a pack is *recorded*, so that no result lacks its IDs.
Sealing runs ahead of the upload, so that is about one entry for five packs.

A program that does wait has at most `WorkingPacks` under way for each round trip and write. That did not show on one host. It was not measured over a distant link.

## Costs

On four cores of a host at a load of 90 to 235, with the servers on the same cores. The load moves the wall times far more than the deposit does.

```sh
scripts/deposit-cost CAPLINE FOLDER DOCUMENTS WORDS
go test ./internal/ledger/control -run '^$' -bench 'Deposit$' -benchtime 1x
```

| submit, seconds, runs in turn | without | with | the deposit |
|---|---|---|---|
| the command, 100 documents | 0.36 to 0.43, median 0.36 | 0.35 to 0.45, median 0.42 | 2 entries, 62 kB |
| a million of 130 bytes | 24.6, 44.9, 32.9 | 36.7, 49.5, 30.9 | 17 to 21 entries, 42 MB |
| the same, in processor time | 58.9, 58.1, 58.9 | 61.3, 59.4, 58.7 | |
| 20,000 of 10 kB | 6.5, 8.7, 6.6, and later 9.0, 8.4, 8.5 | 6.3, 12.1, 9.1, and later 8.9, 8.1, 8.0 | 8 to 11 entries, 1.3 MB |
| Go, 100 documents | 0.22, 4.9, 0.29 | 0.41, 1.2, 0.33 | |
| Go, 200,000 of 100 bytes | 2.7, 6.1, 3.7 | 3.3, 3.2, 3.9 | |
| Go, 20,000 of 10 kB | 6.7, 6.3, 6.8 | 6.2, 7.5, 8.3 | |

The first runs of 20,000 looked a third slower, so the later ones were traced. The first entry took 0.08 to 0.12 s beside a list that took 0.45 to 0.53, and the waits after the last pack 0.02 s.

A fresh profile fetches the folder of a million documents in 0.4 to 1.3 s, and a model of 200 MB in 1.2 s.

## What went wrong

- **A key in a token was believed.** An operator can reissue a token, set a deposit key with it, and hand both to the customer, whose later jobs it could then read for good. A token's key now counts only beside the key to the lists.
- **A damaged record of the key read as a replacement,** and locked every login out. An older test that damages lists found it. The record has a checksum, and a login that has the key names it again.
- **A failed fetch looked like another profile's job,** for which `--fresh-budget` opens a further one. It now stops the submit.
- **A colleague's receipt would have ended this profile's claim,** and made the repeat of its killed command a request for a further budget. A copy takes a receipt only if it has none.
- **The loser of a race kept its sample,** which had the contents that were refused. It goes with the part.

## What is left

- The key to the lists cannot be replaced, so a leaked login can test guesses against them for as long as it has a token.
- The job's own key stays when the customer's is replaced. Whoever fetched it has the secret too.
- A ledger that missed a replacement can write back a wrap under the old key, if that was under ten minutes old. The next replacement removes it.
- Pieces and models pass through the directory's leader, unlike the parts of lists.
