# Journal

One file for each decision: the problem, the options, their measurements, and what went wrong. Figures are as they were when the decision
was made. [docs/performance.md](../docs/performance.md) has today's, and [experiments](../experiments) has the designs that lost.
"The starting design" and its figures are the plan and the small trials that came before any of this code.

## Budgets and placement

| file | decision |
|---|---|
| [one-writer.md](one-writer.md) | Every grant goes through one log. Escrow at placers waits less, but would put keys there. |
| [placement.md](placement.md) | Which owners get combines and a job's last cards, and when slow work is dealt again. |
| [enough-owners.md](enough-owners.md) | An exact number of owners that always finishes, and splitting combines without adding reads. |
| [shard-time-and-hands.md](shard-time-and-hands.md) | Time counts only while a shard serves, deadlines belong to hands, and benching starts at once. |
| [hand-size.md](hand-size.md) | Hands and deadlines go only by timings that can be trusted, and a step in the log turns on new rules. |
| [quick-liars.md](quick-liars.md) | Hasty reports are no evidence about a function, or against a task. |
| [idle-machines.md](idle-machines.md) | Bad machines are the idle ones, so a job waits for the fleet before it believes them. |
| [given-back.md](given-back.md) | A job is held for lack of memory only if it fits nowhere, and small machines still rest. Only a time limit that others also pass is excused. |
| [lottery.md](lottery.md) | Idle machines are parked and woken by lot, with one chance for each enrollment. |
| [steering.md](steering.md) | A card that is put back goes by invitation, since polling beat the lottery. |
| [audit.md](audit.md) | The audit has its own copy of the rules, and a third verdict for merges. |

## The ledger

| file | decision |
|---|---|
| [recovery-rule.md](recovery-rule.md) | Every boot is distrusted. The model checker broke the first rule, so reports take two rounds. |
| [failover.md](failover.md) | Elections run on our own timer, in a fixed order. |
| [log-storage.md](log-storage.md) | Our own log segments, with direct writes into zeroed space and a spare follower fed in batches. |
| [gate.md](gate.md) | Entries are at least 2 ms apart, and all cryptography stays off the apply goroutine. |
| [pauses.md](pauses.md) | A snapshot shares a job's tables and sets aside what changes, since copying them stopped the dealing. |
| [directory-feed.md](directory-feed.md) | Shards follow versioned rows, not a list of changes, and heartbeats stay out of the log. |
| [archives.md](archives.md) | Ended jobs move to the blob store, and are read through the code that runs live ones. |
| [cluster-operations.md](cluster-operations.md) | A change of membership is a stored goal, and a restore starts a new incarnation. |
| [register.md](register.md) | Merges and revocations are also saved in the blob store, and a restored cluster reads them when it starts. |

## Through untrusted placers

| file | decision |
|---|---|
| [machine-connections.md](machine-connections.md) | Bare frames, not gRPC streams. |
| [even-placers.md](even-placers.md) | Why machines gathered on some placers, and how they move now. |
| [overload.md](overload.md) | A machine keeps its connection until a fit placer gives it another, since leaving kept an overload going. |
| [ciphertext-delivery.md](ciphertext-delivery.md) | Placers read ranges until a pack has earned its place in the cache, unless it is sure to. |
| [shared-caches.md](shared-caches.md) | Each stripe of a job is loaded by one placer, and others go round it only if the store is quick. |
| [input-stamps.md](input-stamps.md) | The customer's MAC proves an input genuine, so the ledger keeps no hash for each group. |
| [calls.md](calls.md) | Calls are sealed to the cluster and safe to replay, and share log entries. |
| [certificates.md](certificates.md) | Certificates derive from the cluster's secret, name a role and renew themselves. |
| [blob-store.md](blob-store.md) | What a durable, atomic upload takes on a folder and on S3. |

## Customers and volunteers

| file | decision |
|---|---|
| [intake.md](intake.md) | Rows are indexed, not buffered, and encodings are never guessed. |
| [client.md](client.md) | A pack is noted before it is uploaded, which makes resuming safe. |
| [slow-links.md](slow-links.md) | A slow upload leaves the placer's memory, and a client sends more at once only on a quick link. |
| [functions.md](functions.md) | A byte for each document's result, one combine operation, and closing the sandbox's gaps. |
| [memory.md](memory.md) | Jobs reserve memory at submit, and one whose results outgrow the ledgers is cancelled before they are killed. |
| [command-line.md](command-line.md) | Partial results cannot pass for whole, `--cap 0.5` is refused, and a worker is steered over loopback. |
| [console.md](console.md) | The console is only a client, and has no scripts. |

## Testing and measuring

| file | decision |
|---|---|
| [drills.md](drills.md) | A cluster is judged from what machines and customers saw. |
| [simulator.md](simulator.md) | The real ledger under a seeded network, clock and disk, and the stalls that it found. |
| [released-data.md](released-data.md) | Each release keeps logs and a stopped cluster, and planted changes show how much replaying them notices. |
| [independent-check.md](independent-check.md) | A second check of clients' histories, written from the manuals alone, and what it found. |
| [baseline.md](baseline.md) | The first complete version and its figures. |
| [speed.md](speed.md) | Where the bottleneck was, and what moved it. |
| [other-operations.md](other-operations.md) | Sealing, enrollment, merge, restart, download and audit all grow with their job and no faster. |
| [many-machines.md](many-machines.md) | What runs on separate machines showed, and what limits the next tenfold. |
