# Journal

One file for each decision: the problem, the options, their measurements, and what went wrong. Figures, names and paths are as they were when the decision
was made. [docs/performance.md](../docs/performance.md) has today's figures, and [experiments](../experiments) has the designs that lost.
"The starting design" and its figures are the plan and the small trials that came before any of this code.
Each file says under its title whether it still holds, or what replaced it. Those whose mechanism is gone are [listed last](#replaced).

Single bugs have their notes in [bugs](bugs), by area. A note tells of the fix as it was made, and a later decision may have removed that code. [mending.md](mending.md) has what they teach together.

## Ten to read first

| file | why |
|---|---|
| [one-writer.md](one-writer.md) | why every grant goes through one log |
| [kernel.md](kernel.md) | why the promises rest on a small kernel, and not on the scheduler |
| [lots.md](lots.md) | how retries and combines are placed so that nobody chooses them |
| [enough-owners.md](enough-owners.md) | how many owners always finish a job |
| [log-in-the-store.md](log-in-the-store.md) | how the ledgers and the store heal each other |
| [bids.md](bids.md) | how machines get work through placers that are not trusted |
| [one-estimate.md](one-estimate.md) | how the scheduler decides what to copy |
| [reruns.md](reruns.md) | why all runs of an upload share one cap |
| [tensor-operations.md](tensor-operations.md) | how models give equal bits on every processor |
| [where-the-time-goes.md](where-the-time-goes.md) | what the main job waits for |

## The cap and placement

| file | decision |
|---|---|
| [kernel.md](kernel.md) | A small replicated kernel keeps the promises, whatever the scheduler does. [Lots](lots.md) have replaced its further decks. |
| [policy-view.md](policy-view.md) | The policy gets a view that it cannot change, and writes neither news nor reports. The last release's kernel is frozen for its logs. |
| [lots.md](lots.md) | The kernel draws by the seed who may take a retry or a combine, and the audit counts the passes. |
| [tables-by-owner.md](tables-by-owner.md) | A job's tables by owner are maps until they are dense, and are reserved. |
| [policy.md](policy.md) | Five rules on the leader, outside the log, in place of benching. The next two have changed most of them. |
| [policy-rules.md](policy-rules.md) | Each rule has its own type, no claim of a machine decides who else draws, and an owner who is needed is waited for. |
| [copies.md](copies.md) | The servers' delay makes no task late, and copies have small budgets by the kind of evidence. |
| [spare-reads.md](spare-reads.md) | One account buys the copies that save most time for each read, and paces hold where machines differ a hundredfold. |
| [which-rules-stay.md](which-rules-stay.md) | Six rules of scheduling went, by a fit over plays with rules off at random. The policy still has more than before. |
| [model-and-real.md](model-and-real.md) | Workers took groups to be as short as combines, so real fleets read more than the model said. |
| [little-work-first.md](little-work-first.md) | A customer who has lately had too little goes first, so a trial ends in seconds and to split a job gains nothing. |
| [window.md](window.md) | Cards are drawn from a moving window, and an owner's limit accrues as it moves. |
| [one-estimate.md](one-estimate.md) | When each attempt will finish decides who gets a last card, and what is copied. Lots for those are among the quickest owners. |
| [last-groups.md](last-groups.md) | A job's last groups are copied for any gain, and one late placer excuses only its own machines. |
| [false-times.md](false-times.md) | No one machine's word sets a job's times, or the usual pace. |
| [last-reader.md](last-reader.md) | Few owners with the bare room keep reads for the cards that the roomiest cannot take. |
| [job-endings.md](job-endings.md) | Who gets a job's last cards, and when late work is copied. [One estimate](one-estimate.md) has replaced most of it. |
| [slices.md](slices.md) | A large job is several ordinary jobs, each with a share of the cap. Each stops by itself at a merge, until it is told who is barred. |
| [order-of-rows.md](order-of-rows.md) | A job in slices gives its rows in instalments, so that they have one order. |
| [ten-million.md](ten-million.md) | Where one job of ten million groups spends its time on a whole host, and its roofline. |
| [one-job-in-slices.md](one-job-in-slices.md) | The customer's folder, results and audit keep the whole job's numbers. Also where a large submit's time goes. |
| [one-writer.md](one-writer.md) | Every grant goes through one log. Escrow at placers waits less, but would put keys there. |
| [enough-owners.md](enough-owners.md) | An exact number of owners that always finishes, and splitting combines without adding reads. Its holds are now [the policy's](policy.md). |
| [reruns.md](reruns.md) | An upload's charges outlive its runs, so that all of them share one cap. |
| [who-may-read.md](who-may-read.md) | Tags count at each key, a merge carries the tags of its moment, and the transcript says only what the audit needs of them. |
| [sent-documents.md](sent-documents.md) | A document that was sent is known by a keyed digest of its text. |
| [known-documents.md](known-documents.md) | A document is known by its letters, their forms, or its ID with a sketch. What is kept goes only by a flag that names it. |
| [lists-of-version-5.md](lists-of-version-5.md) | A text is sought under any ID, by an anchor. Kept families are on the list, and what a list cannot tell is refused. |
| [sent-before.md](sent-before.md) | One rule knows a changed text by its rarest runs, and a kept one by its passages. |
| [exact-records-of-rows.md](exact-records-of-rows.md) | Lists record each row, and a fold of a matter's lists says which rows are sound. |
| [one-submit-engine.md](one-submit-engine.md) | One pure function decides whether a submit is a repeat. The code grew, where it was meant to shrink. Lists of `73d01d6` are searched behind prompts and encodings. |
| [one-budget.md](one-budget.md) | The cluster keeps each customer's lists, sealed, and an upload opens by compare-and-swap on them. |
| [second-budgets.md](second-budgets.md) | A second try at passing the cap by restores, reruns and profiles: the four ways that worked, and those that did not. |
| [release-faults.md](release-faults.md) | Each known fault of `59ac79b`, its test, and whether that release was seen to fail it. |
| [all-runs.md](all-runs.md) | Every run's status has the exposure over all runs, and plans count the runs to come. |
| [exposure-in-documents.md](exposure-in-documents.md) | The cap counts groups, so groups are kept even in bytes and exposure is also given in documents. |
| [audit.md](audit.md) | The audit has its own copy of the rules, and a third verdict for merges. |

## The ledger

| file | decision |
|---|---|
| [recovery-rule.md](recovery-rule.md) | Every boot is distrusted, and reports take two rounds. With [marks](marks.md), a restart no longer needs every ledger. |
| [marks.md](marks.md) | Each log keeps a mark in the blob store, which catches ledgers that are all rolled back. |
| [rollback-stamps.md](rollback-stamps.md) | Machines keep a MAC of their last number, which catches ledgers and store that go back together. A cold shard waits for half of the owners. |
| [protocol-growth.md](protocol-growth.md) | The machines' protocol grows by tagged fields and named abilities, with no further version. |
| [idle-writes.md](idle-writes.md) | A read asks a quorum and the mark, and writes to neither, so an idle cluster writes nothing. |
| [unlike-stores.md](unlike-stores.md) | A store is tried before marks depend on it, and old versions of a mark are deleted. |
| [slow-ledgers.md](slow-ledgers.md) | A ledger that loses time to its host hands over what it leads, for a minute. |
| [failover.md](failover.md) | Elections run on our own timer, in a fixed order. |
| [log-storage.md](log-storage.md) | Our own log segments, with direct writes into zeroed space and a spare follower fed in batches. |
| [gate.md](gate.md) | Entries are spaced apart, and all cryptography stays off the apply goroutine. [The policy](policy.md) has replaced its screening of junk reports. |
| [pauses.md](pauses.md) | A snapshot shares a job's tables and sets aside what changes, since copying them stopped the dealing. |
| [directory-feed.md](directory-feed.md) | Shards follow versioned rows, not a list of changes, and heartbeats stay out of the log. |
| [memory.md](memory.md) | Jobs reserve their memory exactly at submit, where they were once cancelled for outgrowing it. |
| [quotas.md](quotas.md) | Customers' quotas have defaults that need no setting. |
| [job-secrets.md](job-secrets.md) | A job's secret is wrapped under a key in the blob store, which is destroyed when the job ends. |
| [archives.md](archives.md) | Ended jobs move to the blob store once a second ledger has read them there. |
| [escrow.md](escrow.md) | What cannot be replaced stays on two ledgers' disks until a later read finds it in the store. |
| [headway.md](headway.md) | A transfer is judged by its progress, and never by a total time or rate. |
| [cluster-operations.md](cluster-operations.md) | A change of membership is a stored goal, and a restore starts a new incarnation. |
| [unwatched.md](unwatched.md) | How outdated workers are counted, where the alerts' metrics come from, and how an owner's work is summed. |
| [log-in-the-store.md](log-in-the-store.md) | Each log is also in the blob store, with its newest entries in the mark, so ledgers and store heal each other. |
| [witness-in-the-commit.md](witness-in-the-commit.md), [witness-choice.md](witness-choice.md) | A second store gets each bare mark before anything leaves. Where the choice of it is kept, and when one counts. |
| [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md) | A restore reads the stored logs, and the register and the salvage are gone. |
| [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md) | A backup is verified offline. Rehearsals and [the ways back](way-back-to-the-seventh-release.md) are gone. |
| [audit-after-a-fuller-backup.md](audit-after-a-fuller-backup.md) | Why an audit failed after a newer backup followed an older one. |
| [crash-log.md](crash-log.md) | A crash prints where it was, and no value. |
| [lasting.md](lasting.md) | Nothing that outlasts the ledgers depends on a decision that a restore can lose: numbers, merges, and the way back. |
| [clocks.md](clocks.md) | What ages by the date goes by the middle of the ledgers' clocks. |
| [late-writes.md](late-writes.md) | A deletion waits out the packs and archives that are on their way. |
| [remade-customers.md](remade-customers.md) | A restore that lost the register makes customers' accounts again from the store's sealed names. |
| [leaving-ledgers.md](leaving-ledgers.md) | A ledger opens every replica that its group still counts on, whatever the layout says. |
| [log-readers.md](log-readers.md) | Logs go through a bounded queue, so their reader can cost only lines. |
| [half-a-million-owners.md](half-a-million-owners.md) | What passed over all owners, how enrollments share commits, and what the drill needs at full size. |
| [million-on-many-hosts.md](million-on-many-hosts.md) | A quarter of the target on 67 hosts, and the whole on 190, which collapsed after a power cut. Placers now pace each leader, and jobs and lists are spread. A second run choked the store with listings of versions. A third held every promise, but two slow shards held up the end of every job. With slices, the stored log and a witness, a quarter met its figures once lists were sent in one flow, and a half did not. |
| [ledger-cold-start.md](ledger-cold-start.md) | Why a million machines swamped the ledgers: a cache of half that size, requests opened only to be turned back, and a timer for each. |
| [zones.md](zones.md) | No zone holds a majority, and a dead ledger's number moves without a quorum. |
| [slow-store.md](slow-store.md) | Only requests that are harmless if late are repeated, and a leader resigns only to a better peer. |
| [freed-memory.md](freed-memory.md) | Ledgers overwrite what they free, and zero the stack under a job's secret. |
| [reissued-tokens.md](reissued-tokens.md) | A reissued token reads transcripts only with the customer's key. |
| [reachable-placers.md](reachable-placers.md) | The status dials the placers' public addresses until each placer has had a visitor. |
| [placer-accounts.md](placer-accounts.md) | Placers are accounts, and most ledgers keep the list, so that a placer can start with no leader. |
| [signpost.md](signpost.md) | The blob store lists the ledgers, for servers whose configs are out of date. |

## Through untrusted placers

| file | decision |
|---|---|
| [machine-connections.md](machine-connections.md) | Bare frames, not gRPC streams. |
| [even-placers.md](even-placers.md) | Why machines gathered on some placers, and how they move now. |
| [bids.md](bids.md) | A machine leaves a sealed bid at its placer, which any shard can fill or hand back. |
| [flow-control.md](flow-control.md) | A placer offers bids only as fast as it delivers, waiting machines are silent, and servers move in rounds. |
| [stints.md](stints.md) | In an overload the same machines stay at work, a few at a time make way, and the rest keep quiet on their connections. |
| [quiet.md](quiet.md) | A machine writes only when its shard would act. The shard summons it if it wants word sooner, and its placer tells if it falls silent. |
| [calling-off.md](calling-off.md) | A decided task is called off through the machine's list. A combine halts a document, and small jobs' tasks go first. |
| [home.md](home.md) | A bid goes where its machine holds most. A slow shard gets no newcomers, and crowds only its own machines. |
| [greetings.md](greetings.md) | A greeting that tells nothing has its stamp judged, and takes no turn. |
| [overload.md](overload.md) | A machine keeps its connection until a fit placer gives it another, since leaving kept an overload going. |
| [missing-placers.md](missing-placers.md) | How ledgers know that a placer is down. |
| [added-placers.md](added-placers.md) | The operator names added placers, and a heartbeat's reply carries the list only when it has changed. |
| [frozen-placers.md](frozen-placers.md) | A placer acknowledges each call, so a frozen one is passed over and a slow ledger causes no repeat. |
| [upload-while-dealing.md](upload-while-dealing.md) | A job opens from a header, and packs are named by their first group. |
| [window-caches.md](window-caches.md) | Placers share the packs in the window, and drop records that are spent. |
| [large-groups.md](large-groups.md) | A large group is kept from its first reader to its last, and its job's window is narrow. |
| [late-keepers.md](late-keepers.md) | A late keeper is waited for, only one that is gone is replaced, and loans go in rounds. |
| [refused-input.md](refused-input.md) | A job whose input the store refuses or has damaged is dealt no further, and says so. |
| [compression.md](compression.md) | Each group is compressed at zstd's fastest level, and padded to one of eight lengths a doubling. |
| [input-stamps.md](input-stamps.md) | The customer's MAC proves an input genuine, so the ledger keeps no hash for each group. |
| [calls.md](calls.md) | Calls are sealed to the cluster and safe to replay, and share log entries. |
| [call-floods.md](call-floods.md) | Calls wait in line for their cryptography, and the shards' feed goes first. |
| [rotation.md](rotation.md) | A new secret takes over each mark by a commit's own swap. Earlier ones only open what is stored, and workers follow a succession in the certificate. |
| [certificates.md](certificates.md) | Certificates derive from the cluster's secret, name a role and renew themselves. |
| [blob-store.md](blob-store.md) | What a durable, atomic upload takes on a folder and on S3. |

## Customers and volunteers

| file | decision |
|---|---|
| [intake.md](intake.md) | Rows are indexed, not buffered, and encodings are never guessed. |
| [conflicting-evidence.md](conflicting-evidence.md) | An input is refused when its rows contradict its names, and the largest documents are held in few copies. Its search for families is gone. |
| [reading-by-rule.md](reading-by-rule.md) | Families come from a flag or a known heading, and a file with two readings needs a flag. |
| [reading-asks.md](reading-asks.md) | Intake asks about every ambiguous file, and excuses none by statistics. |
| [native-files.md](native-files.md) | Libraries read PDFs, files of Office, mailboxes and archives, under stated limits. Our own readers were faster. |
| [extracted-text.md](extracted-text.md) | A model reads mail as a person does, and both forms count as sent. |
| [amazons-configuration.md](amazons-configuration.md) | Amazon's configuration comes from Amazon's library. |
| [chat-templates.md](chat-templates.md) | A chat template is followed through its syntax tree, and not probed. |
| [yielding.md](yielding.md) | A worker gives up as many cores as other programs use. |
| [usage.md](usage.md) | Usage is a blob for each job, counted from its transcript. |
| [worker-updates.md](worker-updates.md) | A worker tries a new program before it changes anything. |
| [packages.md](packages.md) | Releases are signed with OpenSSH, and the dashboard is tested on Prometheus. |
| [reading-on-all-cores.md](reading-on-all-cores.md) | Scouts guess where rows start, and the scanner takes only what it would have read itself. |
| [worker-and-its-host.md](worker-and-its-host.md) | A worker lowers only a session that is its own, reads the time zone afresh, and takes `NO_PROXY` as Go does. |
| [named-matters.md](named-matters.md) | A matter's name is in its batches' sealed lists, and a copy takes an earlier row. |
| [writing-to-buckets.md](writing-to-buckets.md) | An object is made by a conditional write, over just what was seen there. |
| [parquet-and-buckets.md](parquet-and-buckets.md) | Parquet and buckets are read through one nameless scratch file, and results' types are learnt from all rows. |
| [python-client.md](python-client.md) | The Python package runs the program, and has no rule of its own. |
| [overlays.md](overlays.md) | Results go back under the input's own names, and owners' names must look different. |
| [client.md](client.md) | A pack is noted before it is uploaded. [upload-while-dealing.md](upload-while-dealing.md) has since changed how it resumes, and [summary-from-rows.md](summary-from-rows.md) its final fold. |
| [summary-from-rows.md](summary-from-rows.md) | The summary is made from the rows, a module's own too, and combines are only compared with it. |
| [large-results.md](large-results.md) | Large results go beside the log, only the report that completes a quorum is stored, and the transcript is the cursor. |
| [result-sizes.md](result-sizes.md) | Results have a known size, and a function's failure is a result for one document. |
| [sandbox.md](sandbox.md) | A module runs in a process that goes back to an image of its memory. |
| [sandbox-memory.md](sandbox-memory.md) | Sandboxes are measured against the worker's memory, and confined by seccomp. |
| [tensor-operations.md](tensor-operations.md) | The host does a model's arithmetic, with equal bits on every processor. |
| [gpu-kernels.md](gpu-kernels.md) | Go writes a GPU's kernels as PTX, and a simulator runs them. |
| [gpu-driver.md](gpu-driver.md) | The static program writes a small dynamic one to reach NVIDIA's driver, and compares the GPU with the processor in every batch. |
| [attention-in-integers.md](attention-in-integers.md) | Attention is two products of bytes, and weights of 4 bits fail the converter's check. |
| [batching.md](batching.md) | The host keeps activations, and batches documents in a process apart from their sandboxes. |
| [miscompilations.md](miscompilations.md) | Modules are rewritten around the compiler's bugs, and compared with an interpreter before a job opens. |
| [agent-split.md](agent-split.md) | The worker's protocol, runner and fetcher have their own state, and share one lock. |
| [pieces-and-saved-work.md](pieces-and-saved-work.md) | A machine spreads a task's documents over its cores, and saves the finished ones, bound to their input. |
| [each.md](each.md) | A function that declares `each` is called on one document at a time, and groups have room for their records. |
| [function-data.md](function-data.md) | A model's weights are fetched before any charge, with what input leaves over, and mapped once for all cores. |
| [shared-data.md](shared-data.md) | Large data is stored once, with no lock, comes from mirrors, and is fetched only by machines that it would reach in time. |
| [models.md](models.md) | Models are converted, rounded to 8 bits after a rotation, and tokenized from tables. Parameters lie with the job's key. |
| [fields.md](fields.md) | Each field is a message of its own after one reading of the document, decoded greedily under constraints. |
| [windows.md](windows.md) | A long document is read in windows, and an embedder's result is padded by its sealed input's length. |
| [other-columns.md](other-columns.md) | Included columns are part of a row, and no part of what makes a document known. |
| [validation.md](validation.md) | Labels are measured against a coded sample, with exact intervals. |
| [deposits.md](deposits.md) | A job's folder is kept in the cluster as a sealed log of files, under a key that only the customer has. |
| [transformer.md](transformer.md) | The example transformer multiplies 16-bit integers, in twice its native time. |
| [holding-ahead.md](holding-ahead.md) | How much work a machine holds beyond one task a core. |
| [slow-links.md](slow-links.md) | A machine allows its placer a second of input at a time. |
| [output-files.md](output-files.md) | A file is replaced only if the profile recorded writing those bytes there. This ends the judging of contents that several bugs' notes describe. |
| [formulas.md](formulas.md) | The guard against formulas changes no number, and no ID unasked. |
| [advice.md](advice.md) | A test runs each command that a hold shows. Advice counts on no absent owner, and allows for short sessions. |
| [command-line.md](command-line.md) | Partial results cannot pass for whole, `--cap 0.5` is refused, and a worker is steered over loopback. |
| [manual.md](manual.md) | The manual goes by task, and the mechanisms' constants stand only in the code. |
| [console.md](console.md) | The console is only a client. |
| [console-updates.md](console-updates.md) | Its pages update in place, where they had no scripts and reloaded. |

## Testing and measuring

| file | decision |
|---|---|
| [where-the-time-goes.md](where-the-time-goes.md) | The main job at full size, beside its limit: its phases, what the cores did, and why the last machines were last. |
| [against-the-eighth-release.md](against-the-eighth-release.md) | The code beside `525c1981`, why the ledgers cost more, and which drills ran. |
| [earlier-figures.md](earlier-figures.md) | Figures that the manual no longer has: overload, commits, PostgreSQL, inputs and large results. |
| [trial-as-a-new-user.md](trial-as-a-new-user.md) | The manual was followed on real processes, and each feature timed through the command, Python and Go. |
| [promises.md](promises.md) | What the documents promise, by ID, which promises have gained an exception since `525c1981`, and where the pages disagree. |
| [customer-issues-ended.md](customer-issues-ended.md) | How each of the 38 known issues on the customer's side ended, with its test. |
| [turns.md](turns.md) | Costly tests share one limit for the whole host, and a seed fixes the simulator's keys. |
| [repeating-tests.md](repeating-tests.md) | CI repeats every test, programs are linked once, and a script forces rare orders. |
| [races-in-tests-of-real-clusters.md](races-in-tests-of-real-clusters.md), [repeated-runs-of-every-package.md](repeated-runs-of-every-package.md) | What many runs of the same tests showed. |
| [cost-of-the-fixes.md](cost-of-the-fixes.md), [past-runs.md](past-runs.md) | What the fixes since `c84e5ac0` cost `real-fleet`, and runs that later ones have replaced. |
| [mending.md](mending.md) | What the notes on single bugs teach together. |
| [types-with-one-job.md](types-with-one-job.md) | The largest types are split into parts with one job each, and a word has one meaning. |
| [hostile-policy.md](hostile-policy.md) | The kernel is tested under a random, hostile policy, and with planted bugs. |
| [kernel-review.md](kernel-review.md) | A model that wrote none of the kernel explains from it why each promise holds. |
| [drills.md](drills.md) | A cluster is judged from what machines and customers saw. |
| [drill-links.md](drill-links.md) | Drills have cores, links and a slow store, and their machines were compared with real workers. |
| [simulator.md](simulator.md) | The real servers, agent and client on a simulated network, clock, disk and store. |
| [spoiling-each-request.md](spoiling-each-request.md) | Each kind of request to the store meets each fault, on the simulator's clock. |
| [leads-on-ledgers.md](leads-on-ledgers.md) | Which suspected faults of moves, marks and restores happen, and a fix of a fork that failed. |
| [recorder.md](recorder.md) | An outside checker forks its record at a rollback. It found a suspended placer that served, and jobs that lost their audits. |
| [tests-that-failed-by-chance.md](tests-that-failed-by-chance.md) | The gate names the keys that it drops, and a test's processes die with it. |
| [short-tests.md](short-tests.md) | The costly rigs skip their tests under `-short`, and what only the whole suite found. |
| [released-data.md](released-data.md) | Each release keeps logs and a stopped cluster, and planted changes show how much replaying them notices. |
| [independent-check.md](independent-check.md) | A second check of clients' histories, written from the manuals alone, and what it found. |
| [baseline.md](baseline.md) | The first complete version and its figures. |
| [speed.md](speed.md) | Where the bottleneck was, and what moved it. |
| [cost-of-the-rules.md](cost-of-the-rules.md) | The fixes after `73d01d6` make `capacity` 30% slower, nearly all through the lists of documents. |
| [small-jobs.md](small-jobs.md) | Small jobs waited in queues of eight, and for keys destroyed one at a time. A burst may use the room that others leave. |
| [cost-of-a-small-job.md](cost-of-a-small-job.md) | A small job samples the fleet, keeps its counts of entrants, and has slower rounds. The kernel reads its lots ahead. Serving jobs in batches gained little. |
| [small-jobs-after-a-zone.md](small-jobs-after-a-zone.md) | Calls and uploads step a third of the list of placers, and a delay that has passed excuses nothing. |
| [history.md](history.md) | The directory remembers which rows changed, and sketches each archive's readers, so that history and merges cost little. |
| [replies.md](replies.md) | The leader keeps any long reply while its caller fetches it in pages. What bounds each call. |
| [cost-of-a-contact.md](cost-of-a-contact.md) | Seven small changes made `capacity` cheaper. Profile-guided builds and more reading ahead gained nothing. |
| [cost-of-waking.md](cost-of-waking.md) | With long tasks a grant cost ten times as much, mostly in waking threads and in requests of one result. Fourteen changes took two fifths off. |
| [server-cpu.md](server-cpu.md) | What a grant costs the servers under the kernel and the policy, and what won part of it back. |
| [ledger-alone.md](ledger-alone.md) | Why the ledger misses 8 times PostgreSQL at one task a request, and the trials that did not change that. |
| [other-operations.md](other-operations.md) | Sealing, enrollment, merge, restart, download and audit all grow with their job and no faster. |
| [many-machines.md](many-machines.md) | What runs on separate machines showed, and what limits the next tenfold. |

## Replaced

The last four lasted until release `525c1981`, and the others describe the first releases. Their problems and measurements still stand. In them a *hand* is the tasks that a machine took at once, and to *bench* a machine is to give it no work for a time.

| file | it decided | replaced by |
|---|---|---|
| [lottery.md](lottery.md) | Idle machines wait at placers and are woken at random, with one chance for each enrollment. This lasted until `59ac79b`. | [bids.md](bids.md) |
| [shard-time-and-hands.md](shard-time-and-hands.md) | Time is in the log, deadlines belong to hands, and benching starts at once. | [kernel.md](kernel.md), [policy.md](policy.md) |
| [hand-size.md](hand-size.md) | Hands and deadlines go by trusted timings, and a step in the log turns on new rules. | [holding-ahead.md](holding-ahead.md), [kernel.md](kernel.md) |
| [quick-liars.md](quick-liars.md) | Hasty reports are no evidence about a function or a task. | [policy.md](policy.md): retries go by lot |
| [idle-machines.md](idle-machines.md) | A job waits for the fleet before it believes the idle machines. | [policy.md](policy.md), likewise |
| [given-back.md](given-back.md) | Machines that give tasks back are benched for that job. | [policy-rules.md](policy-rules.md): giving a task back is a failure like any other |
| [placement.md](placement.md) | Which owners get combines and last cards, and when slow work is dealt again. | [job-endings.md](job-endings.md) |
| [steering.md](steering.md) | A card that is put back into a small deck goes by invitation. | [policy.md](policy.md): every retry and combine does |
| [ciphertext-delivery.md](ciphertext-delivery.md) | Placers read ranges until a pack has earned its place in the cache. | [window-caches.md](window-caches.md) |
| [shared-caches.md](shared-caches.md) | Each stripe of a job is loaded by one placer. | [window-caches.md](window-caches.md): each pack is |
| [functions.md](functions.md) | A byte for each document's result, a time check in every loop, and a trial compile. | [result-sizes.md](result-sizes.md), [sandbox.md](sandbox.md) |
| [register.md](register.md) | Decisions and jobs are also saved in the blob store, and a restored cluster reads them when it starts. | [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md) |
| [resumed-salvage.md](resumed-salvage.md) | A salvage that reaches its marks goes on as the same incarnation. | [restore-from-the-stored-logs.md](restore-from-the-stored-logs.md) |
| [rehearsals.md](rehearsals.md) | A rehearsal has salted keys and an overlay on the real store. | [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md) |
| [way-back-to-the-seventh-release.md](way-back-to-the-seventh-release.md) | A way back to `c84e5ac0` was tried, and gave no working cluster. | [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md): upgrades are one-way |
