# A job in slices is one job to its customer

*This still holds.*

## The problem

[The servers run each slice as an ordinary job](slices.md), with its own ID, keys, packs and transcript. The customer must see one job, and must not wait for its own tools once the dealing is quick.
A model's study of `525c1981` found that sealing, fetching and checking ten million groups took as long as dealing them. Since then the lists of sent documents had made `submit` twice as slow.

## One folder, in the whole job's numbers

| option | verdict |
|---|---|
| a folder for each slice, and a parent over them | every reader of IDs, rolls, kept groups and local results would need a loop. Families, the shuffle and the list are the whole job's anyway |
| one folder, with a slice's numbers only where the cluster is called | chosen. `jobdir/slices.go` and `results/slices.go` have nearly all of it, and `finish`, `export` and Python did not change |

The cut is saved before anything is sealed, since it fixes the keys. So `Job.Seal`, which needs no cluster, leaves a job in one piece unless `Client.Cut` came first.
A copy of the folder from before the cut would have shown only the first slice's results, with no error. It now takes the cut from the job's status.

No order holds between slices' transcripts, so a cursor has a position in each. Rows come in one order within a slice, and the recorder's check of that order now goes by slice.

## The audit

Each slice is replayed alone, under its share. What must hold between them is in `audit/slices.go`, written apart from the servers' check of a cut.
A ruling after n merges must bar each owner who is over a share at that point of any slice, for at least its total. Owners can pass a share only at a merge or as a rerun inherits, so a replay notes just those moments.

Two demands were wrong as first drafted, and the servers' side said why:

- *All slices have the same merges.* Only until each ends: a restore may lose a later one.
- *A rerun's slices name the same earlier run.* One that was cancelled may have inherited in only some slices. It gave out nothing, so the first slice's chain is enough.

## What the checkers found

- **A merged owner passed the job's limit.** It had 77 groups with a limit of 60 and a cap of 120, in 6 runs of 11 of the independent check, since it had room under one slice's part.
  Holding it only to each part made the check pass, and was taken back, since that was a weaker promise. The ruling now bars such an owner, and the check demands both.
- **Drills hung, 1 run in 5 on four cores,** and the first guess was slices. The simulated fleet lets only so many tasks compute at once, and tasks that were halted for a combine kept their places. The recorder has the same limit, and got the same mend.

## Where the customer's time goes

These are for a million groups of one document of about 100 bytes, on four cores of a host at a load of 30 to 160.
The roofline of `submit` is one parse at 2.2 µs, a sketch at 9 and a seal at 7, or 18 µs a document: 6 s for ten million on 32 cores. It takes about 62 µs, of which 20 are the further parses.
What runs on one core matters more than that, since at 7 µs it was 70 s of a job of ten million.

| change | by itself, in single runs |
|---|---|
| count and finish sketches on all cores, sort the table meanwhile, and do not read a short text again | the list: 12.0 → 8.7 s |
| sort only the stamped texts to find copies | 0.3 s on one core → none |
| store sketches with varints, and no weights where they have none | 135 → 111 bytes a document. The list had 185 MB, and has 168 |
| copy a list in chunks, send 16 parts at once on a quick link, and link it into the book | sending and adding it: 3.3 → 1.8 s |
| put results and IDs in order by buckets, where each group took a `pread` | `results`: 10.3 → 7.8 processor s |
| replay six slices side by side, and read the sizes meanwhile | `audit`: 5.2 to 6.2 s in the release → 1.7 to 2.5 |
| all, on the main goroutine of `submit` | 7.3 → 1.5 processor s |

`scripts/one-job` then ran the whole, with the servers and 6,000 simulated machines on the same four cores, and six slices for today's program:

| seconds, three runs in turn | `525c1981` | today |
|---|---|---|
| `submit`, in processor time | 34, 37, 41 | 64, 65, 65 |
| until the job opens | 10.6, 8.9, not noted | 19.1, 19.0, 26.2 |
| dealing | 25, 28, not noted | 29, 38, 35 |
| `results` | 6.2, 7.8, 8.3 | 4.3, 8.1, 6.8 |
| `audit` | 5.2, 5.6, 6.2 | 1.7, 2.5, 2.5 |
| **from `submit` to a verified audit** | **47, 50, 55** | **54, 68, 70** |
| the audit's memory, MiB | 271 to 282 | 474 to 485 |

**On four cores today's is slower.** They are the limit throughout, so slices gain nothing there, and the lists cost what they cost. [A whole host](ten-million.md) gains, by:

```sh
scripts/one-job PATH/TO/capline FOLDER      # ten million groups on 60,000 machines
```

A client sends its lists of over 16 MiB one at a time, so that the first of many jobs opens early, where all opened together at the end.
With six lists of 650,000 documents on four cores that gained little: half of the machines had a key after 4.2 s, against 4.6, in one run each. `brackwater-fifty` was not run.
Ten lists of under half that size took as long, so something else may hold up the first key. One suspect is the imprint for reruns, which `Submit` makes from every document before the job opens.

## Not taken

| option | why |
|---|---|
| send a list's parts while it is being made | no part is ever replaced, so a submit that broke off and made another list would leave a damaged one |
| open the job before its list is whole | the directory's compare-and-swap on the lists is what stops two colleagues from sending one document |
| fewer marks for a short text | they are two thirds of such a list. It changes recall, which would have to be measured again on both corpora |
| a second, quicker parser for reading a row again | about a fifth of `submit`'s processor time, and a second copy of each format's rules |
