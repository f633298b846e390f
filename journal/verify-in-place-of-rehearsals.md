# A backup is verified offline, and rehearsals are gone

*This still holds.*

## The problem

An operator must be able to check a backup without harming the cluster. A rehearsal did that by running a second cluster on an overlay of the real store.
Its ledgers had to open the real archives, so their configs held the real cluster secret, on hosts that operators treat as scratch.
It also took salted network keys, a second kind of checkpoint, a rule for profiles, and special cases in the directory, the calls and the search for lost archives.

## Options

| option | why not, or what it costs |
|---|---|
| give a rehearsal only derived keys | The key that opens archives opens every customer's sealed transcripts, and the one that signs forges the real cluster's word. Little is left to withhold |
| copy and reseal all archives under a new secret | A rehearsal would take as long as a copy of the store, and audits there could not pass under the customers' pinned keys |
| **replay the backup in memory, with the config that the operator already has** | Chosen, as a model's study of recovery proposed. It counted 369 lines in the files of rehearsals and their overlay |

`capline verify` calls the code that `restore` calls, and stops before the first write. So it cannot pass a backup that `restore` would fail to read.

## What is lost

Nobody can run a job on a restored copy to try it, or try an upgrade that way. A test cluster from `capline up` does the second.

## Tests

- `TestVerifyWritesNothingAndNamesEachDamagedFile` takes the place of the five tests of rehearsals on real processes, and of the overlay's.
- The two scripts about rehearsals are ported to `verify`, under `scripts/bugs`.
- An audit still recognises a bundle that a rehearsal signed, so that it never passes for the real cluster's.
