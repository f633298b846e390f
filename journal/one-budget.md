# One budget for a customer

*This still holds.*

## The problem

The record of what was sent lived in a profile, and only the command kept it. Three profiles of one customer sent one file: an owner read
655 documents against a cap of 500, and each audit passed. The same record made a dead end of a job that was held with nothing read.
After `cancel`, `submit` refused the wider cap that it had itself advised, and pointed to `rerun`, which cannot change a cap.

## Where the lists live

Each upload has the sorted list of [sent-documents.md](sent-documents.md). The client compares, and the cluster only keeps and orders.
These were reasoned, and only the last was built:

| option | why not, or why |
|---|---|
| digests that a ledger can compare | The operator could link jobs for ever, and with the key confirm documents. |
| a numbered log in the store, each entry made with `Create` | It needs no directory state, and survives any restore. But an entry is not atomic with the job's binding, so a job that a quota refused would need a second protocol to void its entry, and a third to fence reruns. |
| lists uploaded through placers, under the job's ticket | A deleted job of an earlier release has no ticket, and `jobs/` goes with the job. |
| **lists put by a ledger, and a line for each in the directory** | The swap is the `Bind` itself. The lines are in the register. Under `archives/`, no bucket policy changes. |

Parts are 1 MiB, to fit a call, and are never replaced. The first is sent last, so one blob tells that a list is whole.
A job's list is written once to its folder, since a second try under another key would mix with the parts of the first.

## The key

The key cannot follow from the token: the operator made that, and every call shows it. So the first submit makes one, and the store keeps its public half by `Create`.
Of two first submits one gets the key, and the other is told how to ask for it. It is filed under the account's [name](second-budgets.md#a-customer-that-a-restore-lost) and not the token, so a reissue keeps it.

A symmetric key was the first plan, and left a hole: someone without it who passes `--fresh-budget` could record nothing, and a colleague would then send
the same documents unwarned. Letting them start a second key would lock everyone else out. So lists are sealed with HPKE to the public half, and each carries the key of its own digests.
Anyone may add, and only holders may read. That is also how an earlier profile's lists come in unchanged, even before that profile has the key.
The price is one more pass of HMAC and sorting for each distinct key.

`login` makes no key, or an operator who tried a token out would take it.

## Races

A submit quotes the version of the lists that it compared. The directory refuses it if another has come since, and the client compares with that one and tries again.
Alone, that opens one job a round. So a client also compares with the jobs that it is opening beside this one, and names them in the swap.

`go test ./internal/ledger/control -run '^$' -bench RacingSubmits -benchtime 1x`, one run each, on 32 cores with a load average near 85:

| submits at once | no swap (`FreshBudget`) | swap, naming the others | swap alone (a client each) |
|---|---|---|---|
| 50 | 1.1 s | 0.7 s | 2.8 s |
| 200 | 2.8 s | 3.0 s | 24 s |

None was refused. Separate clients still cost the square of their number. Publishing lists before comparing would mend that, and is not built,
since 200 people of one customer do not submit within a second.

A drill records each job as one document, its name. Its generated texts repeat, and `FreshBudget` would have kept the swap out of every storm.

## What counts as read

Everything, unless it is *released*: a ledger has seen every run of the upload end with no grant. The release is in the directory and the register, and bars reruns.
Without that bar, a cancelled job and its replacement would each have a cap. Barring every rerun of an unread job was simpler, but a wrong function is
often noticed during a hold, and a rerun then saves the upload. Deleting the old job instead would have taken results made with `finish`.
`delete` releases first, since afterwards nobody can tell.

| unknown | taken as |
|---|---|
| a job that a restore ended or lost, or a deleted rerun | read |
| a list of an earlier incarnation, whose job the directory lacks | read. That may be a job that never opened, which errs safely |
| a list that the store has lost | Every submit stops until a profile puts its copy back. |
| an earlier release's job, whose profile has not been brought in | Every submit stops. A note was the first plan, but the colleague needs that profile's login anyway, and a lost profile has lost its results, so deleting its jobs costs nothing. |
| such a job that was deleted, or that a Go program sent | Not known. The first looks like an upload that never opened. The second has only IDs, which programs reuse, so going by them would refuse every later job. |
| a document with an ID from a job of `84cb0bb` | `submit` stops. `--only-new` took it for sent, and left out 500 of 1,000 new texts. |

## Cost

3 million documents in JSON Lines, `GOMAXPROCS=4`, a local cluster, one run each under `/usr/bin/time`. The host was too busy for wall times to mean much.

| `submit` | CPU | peak memory | release `59ac79b` |
|---|---|---|---|
| the first upload | 39 s | 348 MiB | 42 s, 351 MiB |
| the third | 41 s | 396 MiB | 40 s, 347 MiB |
| repeated, which returns the job | 16 s | 267 MiB | 20 s, 270 MiB |
| a colleague's first, which fetches three lists and is refused | 19 s | 336 MiB | sent them again |
| new documents, against 100 lists of 3 million (97 were copies) | 50 s | 368 MiB | |

A list is 36 MB, is fetched once by each profile, and takes about 0.1 s to compare.
