# Leaving a secret

*This still holds.*

## The problem
One secret gave every key, and the answer to a leaked config was a new cluster. That has no lists, so every sent document got a second budget.
The keys have three uses, which fare differently: to admit or prove, to open what is stored, and to name it.

| key | protects | after a rotation |
|---|---|---|
| authority | every connection, and so all of a ledger's and a placer's rights | new. It signs its successor once, for workers |
| envelopes | calls, with their tokens | new, and so is every token but owners' invitations |
| machines' secrets | requests, and replies with groups' keys | new. Machines enroll again, under the same numbers |
| stamps, watermarks, proofs of a restore | the proof of a rollback, which stops the cluster | new. Earlier ones count for nothing |
| upload tickets, placers' badges, dates of bids, passes to transcripts | uploads, which placers may link, stale bids, audits under a reissued token | new |
| marks and stored logs | the history in the store and at the witness | new. The command seals the present ones again, and ledgers believe no others. `restore` and `verify` still read an earlier copy |
| the choice of a witness | that nobody else drops it | new. `ledger.json` has the choice |
| archives | archives, charges, usage, spellings of names and backups | new for what is written since. The rest stays as it is |
| jobs' secrets | a running job's secret and parameters, together with its key in `keys/` | the same |
| the record of lives | the order of restores | the same |
| attestation | seeds and checkpoints | new. A job keeps its seed, and its audit says so |
| names | the cluster's folders in the store, and those of customers' lists and of usage | unchanged |

## The design
A config has the present secret and all earlier ones. Whatever admits, proves or seals follows the present one, names follow the first, and the others only open.
The command makes the secret, keeps it on disk, and swaps each mark for one under the new key, by the swap that a commit makes. So it needs no ledger, stops those that run, and loses nothing that they confirmed.
It then seals the logs again. The operator carries the secret to each server. The options below fell to argument, and only the choice was built.

| option | why not |
|---|---|
| an offline root, a key pair for each ledger, and a sealed keyring (a model's study) | No existing cluster has those, so its first rotation must be carried by hand all the same. And a stolen config signs a ledger's certificate, so no ledger's key pair could be told from the thief's |
| send the new secret over the ledgers' connections | The thief may be one of those ledgers |
| new ledgers take over the old marks as they start | They would have to believe a mark under a known key, for a time that nothing bounds. `TRUST_EARLIER` is that rule |
| leave the logs, and let the scrubber store new snapshots | After a break-in the ledgers move to clean machines, and the store is then the only copy. The simulator plants this |
| a record of the rotation in the store | The directory's mark already decides between two, atomically. A record could be lost without it |
| seal every archive again | The thief could have read them all, and the stop would grow with history. Trying each key costs one more segment's decryption for each key that is tried |
| a restore into a new incarnation | It ends running jobs |
| the new tokens' hashes in the config | An account made between the reading and the stop would be missed. Derived tokens need no list, and a directory from any backup arrives at the same ones |
| end the tokens once, in one command | A restore from before would repeat it, and bring back a token that was reissued since. Each account notes the secret that its token was set under |
| write whole configs, as `restore` does | It loses each host's `data`, `listen` and `zone`. `use-secret` changes only the keys |
| show the old root to workers of `525c1981` | They would work on, and be the thief's for ever, with nothing to prompt an upgrade |
| the succession in a message of the protocol | No message arrives before a handshake that the worker accepts. It rides in the certificate, 215 bytes for each rotation |
| let customers follow the succession too | The thief can sign one, and would get their documents. A worker that is deceived gives away only its invitation |
| attest an earlier job with the earlier keys | The thief could then sign any job's bundle, and call it earlier. The new key signs all, and only seeds are proved under earlier ones. So the ledgers could choose among one seed for each secret, and the audit says which they took |

## Stamps
A stolen secret forges a stamp, so old ones must be void. But with no witness they are the only proof of a rollback, and a cluster that is rolled back and then rotated would deal a job twice.
The command asks the cluster whether it still waits for any, and otherwise writes a doubt into the new marks. To doubt always was simpler, and would teach operators to vouch without thought.

## What went wrong
- **A repeated run doubted a cluster that had a witness.** It could not ask a cluster that it had stopped itself. The simulator, which kills the command at each request, found the job still held after ten minutes. The folder now keeps the first run's answer.
- **A store that lost the directory's log half way stopped the cluster for good,** in one storm of 24. The command waited for ledgers to mend it, which it had itself shut out. It now keeps the accounts and the layout beside the secret, and ends whatever the store has lost.
- **`restore` with an old config waited 30 s** for a store whose answer was final, and other commands said that no ledger answers. Both now name the rotation at once.
- **`capline up` could not start a cluster that awaited `vouch`,** and so never saved the token that vouches.
- **A tombstone under a later key read as damage,** which old ledgers would heal. It now names its key, as a mark does.
- **A witness that was not mounted passed for an empty one.** The command went on, said that no vouch was needed, and voided both the witness's marks and the stamps. It now changes nothing until the witness has its mark.
- **`use-secret` took a placer back to an earlier rotation's root.** A placer's config now counts its rotations.
- **The sweep destroyed keys of a job in slices that was being submitted.** Submits were noted by their context, which slices share, so only the last slice was spared. It showed in a trial of rotations as a stalled job, and was no fault of those.

## Checks
`model/rotation.pml` holds in 203,468 states with a witness and 32,767 without, and fails for each of six flaws. The simulator catches four planted bugs.
`go test ./cmd/capline -run Rotat -rotations` rotates real processes on a folder, on SeaweedFS and under the documented policies, tries the old config at ten commands, and runs a worker of `525c1981`. CI runs the first of those.
`go test ./internal/lab/sim -run InAStorm -rotation-storms N` rotates twice in each of N storms.
The command took 0.6 s on a folder with a witness, and 1.3 s with a held job of 500,000 groups, in one run each on a busy host. Large logs and buckets are not measured.
