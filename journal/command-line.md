# Choices in the command line

*This still holds.*

## Tokens
A token that the user names, by flag or environment, is never passed over for a saved one of a more fitting role: the saved one may
belong to another cluster, and `owners merge` cannot be undone. `capline up` and `login` replace the saved token, but a cluster keeps
only hashes and cannot show one twice, so the old one is set aside and not overwritten.

## Results that cannot pass for whole
A CSV with rows missing looks like a finished review. So every document has a row, with a `problem` column; an unfinished job needs
`--partial`; a file is renamed into place only when complete; and a label that a merge left without an independent check is marked
and gives exit code 7, like a failed one.

Document IDs come from opposing parties' files, so a cell that starts like a formula gets an apostrophe. Two details: `'=x` gets one
too, or two IDs would become equal; and a plain negative number does not, since `-1` is a common label. There is no byte-order mark.
It would help Excel with non-ASCII IDs, but makes the first column's name something other than `id` to most programs.

## `--cap 0.5`
People say "half a percent" and type 0.5, which as a share is a hundred times the exposure. The flag takes `0.5%` as well, the help
and docs write it that way, and `submit` states the cap in groups and percent before it uploads.

Stating it was not enough, since the upload starts in the same second. The first release asked at a terminal before it took a bare 0.1
or more, and took a script at its word so as not to break `--cap 1`. That left the leak where nobody is watching, and missed `0.05`.

| option | verdict |
|---|---|
| read a bare number as a percentage | `0.005` would silently change its meaning |
| refuse every bare number | breaks `0.005`, which the help gave as its example |
| **refuse from 0.01 up** | a script breaks loudly, before anything is read, and the message gives both spellings |

Below 0.01 the percentage reading is a cap that takes over 40,000 owners, twice the reference fleet, and the share reading is under 1%.
The rule is in the flag's parser, so `submit`, `plan` and `demo` cannot differ. Drill files and the Go client keep shares.

The default cap takes 803 owners, so a first trial with a handful of workers is always held. `plan` and `submit` therefore name the
smallest cap that the present fleet can meet.

## Steering a worker
| option | verdict |
|---|---|
| signals | Windows has none to spare, and they carry no answer |
| a Unix socket in the worker's folder | its path is limited to about 100 bytes, which a deep folder passes |
| files that the worker polls and rewrites | constant disk writes on a volunteer's machine |
| a loopback port, with a password in the folder | chosen; only this one was built |

The folder's lock, not the port, says whether a worker runs. A crashed worker's stale port is thus not dialled, and every order
also works on a stopped worker by editing its record under the same lock.

Ctrl-C drains and does not give the hand back. A task that is given back has been charged and must be read by one more owner, while
a hand is only a few seconds' work. After 10 s the worker just goes, and its next start takes the hand up again free.

## Three million documents
JSON Lines, 724 MB of text, 600,000 groups, eight real workers and `capline up`, on a 32-core host at a load of 140 to 190:

| command | time | peak memory |
|---|---|---|
| `submit`, first version | 22 to 23 s | 535 to 596 MiB, over the 512 MiB aimed for |
| `submit`, with the client's buffers bounded and earlier collection | 18 and 22 s | 309 and 336 MiB |
| the job itself | 32 s | |
| `results -o FILE.csv` | 6.7 s | 138 MiB |

The CSV was byte for byte that of `capline try`. So were those of the 6,046 SpamAssassin emails, with the built-in function and with
the WASI example.
