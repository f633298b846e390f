# The policy is handed a view, and writes only its own commands

*This still holds.*

## The problem
The kernel's comment said that a hostile policy could not pass the cap or let an owner check itself. Four probes of release `59ac79b` showed otherwise.
[The hostile policy](hostile-policy.md) had missed them because it played the directory honestly, and never wrote through a pointer.

| probe | why it worked | now |
|---|---|---|
| drop a job and open it again, for a fresh budget | the policy wrote the directory's news | `scribe` writes it, and the kernel remembers each dropped job, in 16 bytes and a map entry |
| news whose merges start one too late | the kernel skipped them, and took the version | it refuses the whole update |
| `Order().Terms.Cap = 20` | the policy, the kernel and the second count shared one order | the policy gets copies, and the second count keeps its own |
| an owner is shown a result by a combine, and confirms it as another enrollment, which is then merged | a merge looked only at the combine's side | it also voids the owner's attempt at the group, unless that vote came before the result |

Reading on for more of the kind found two. The policy copied machines' reports into the entry, so it could give one owner's result as another's vote.
And a grant showed it a combine's inputs, from which keys are made afterwards. Now `scribe` keeps the reports and takes the results out of what the policy sees, and the policy's outcome has no orders or inputs.

## The view
| option | why not |
|---|---|
| `*Job`, with only methods that copy | `saved := *j` and later `*j = saved` compile outside the package, and undo charges |
| an interface | a type assertion gives the job back |
| a snapshot for each entry, as Nomad's scheduler has | it needs persistent tables, and the policy runs between entries anyway |
| **a struct that embeds an unexported interface** | chosen. The interface lists what may be seen, a line each, and nothing outside can name the field |

This holds against any Go that compiles without `unsafe` or `reflect`. It is no sandbox: the policy is in the ledger's process.

## Old logs
Four rules changed what an entry does: the decks, a failure's vote, the merge, and the gap. Branching on the entry's version would have put an edition back in the kernel,
and old commands built on exported steps would have needed hooks in the middle of a verdict, where withdrawals are written. So that release's kernel is frozen whole in
`internal/migrate/kernel1`, without its reads and outcomes, and hands on by writing today's snapshot. It repeats about 1,000 lines that must never follow the original.
Its archives take later merges under its rules for good, because customers hold checkpoints over those.

Going through a snapshot costs a copy. A half-done job of 600,000 groups from `84cb0bb` converts through both steps in 1.1 s, where the first alone took 0.5 s, on a loaded host.
A shard is in memory twice for that time.

At the upgrade, attempts that the new merge would have voided are voided, which 24 stopped shards of the release do contain. A prompted vote that was already given under the old rules stands.

## Assertions
The kernel asserts four steps of its argument, at the charge, the grant, the acceptance and each verdict. A failed one stops every replica at that entry, which is the right price for a key that must not leave.
A recount of all accounts is too slow for that, and is left to the second count and the audit.
