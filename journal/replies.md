# Replies that grow with history

A reply had 64 MiB, and several grew without bound: a status with its findings, a customer's uploads, a dry run, the merges. One that passed the limit was cut off, and asked for again for an hour. A merge cannot be undone, so that [locked results away](bugs/limits/large-overrun-locks-results-away.md).

## Options

| option | for | against |
|---|---|---|
| a cursor for each list | no state at the leader | A dozen cursors, and each new call must remember one. A status would be put together from several moments, and each page would compute all its findings again: 160 pages for 40 million groups. The uploads must all be of one version, which a submit then quotes |
| leave the groups out of a status | small | Users' JSON loses its fields |
| only a shorter encoding | 8 bytes a group become 1 or 2 | It moves the limit, and names still grow |
| **a shorter encoding, and the leader keeps any long reply while the caller fetches its bytes** | one rule for every call, and one moment for the whole reply | State at the leader |

Only the last was built. The state is safe to lose: the caller repeats the call, and since a reply is named by its hash it goes on from the same byte if the answer has not changed. A repeat that gets no further runs down the caller's patience.

The leader still makes the whole reply in memory. So lists whose items cost work (jobs, a dry run, accounts, machines, usage) also have cursors.

## What bounds each call

Every request has at most 2 MiB. "Paged" means the rule above: no message has over 4 MiB.

| calls | their reply | bound |
|---|---|---|
| `status`, `submit`, `store`, `cancel`, `resume` | findings, and the names in them | paged |
| `jobs` | statuses | a cursor, at 2 MiB and the jobs in hand; paged |
| `given`, `exposures` | groups, owners | paged |
| `lists`, `deposit` | a customer's uploads; a wrap for each key | paged |
| `transcript` | a manifest, of up to 32 MiB | paged |
| `preview-merge` | effects, and the owner's names | a cursor, at 10 s or about 2 MiB; paged |
| `merge`, `merges`, `hints`, `list-tags`, `standing`, `set-tags` | names or tags | paged |
| `accounts`, `machines`, `usage` | rows | a cursor, at 10,000 rows; paged |
| `invite`, `check-invite`, `number-accounts`, `reissue` | a number or a name for each name | the request |
| `results`, `settled`, `records`, `segments`, `read-pack`, `reply-page` | bytes | 2 MiB and one item |
| `get-list`, `get-supplement`, `get-deposit-piece`, `release-piece` | one part | its format |
| `read-function` | a module, an index or a part of data | its format: 32 MiB |
| `cluster` | health | the layout's limits on ledgers and groups |
| `whoami`, `prepare`, `name-readers`, `cut`, `deposit-key`, `set-deposit-key`, `release-offered` | short lists | the limits on placers, exclusions, slices, keys and a release's files |
| all others | a few fields | fixed |

## Between ledgers

A message has at most 256 MiB, and one that would pass that is the error `too_large`.

| messages | bound |
|---|---|
| a forwarded call and its reply | as above |
| a query's page of results or records | 2 MiB and one item |
| a query's status, grants or exposures | **These still grow with one job:** a byte or two for each read that is listed, and a few for each owner. With every owner merged into an overrun, the largest job's 40 to 60 million reads take at most 120 MB, by arithmetic |
| a shard's briefs | a few fields for each of at most 10,000 live jobs |
| merges, and the feed | their own pages |
| an archive's record | a few bytes for each owner, and a sketch of 8 KiB |
