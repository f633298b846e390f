# Types with one job, and words with one meaning

*This still holds.*

**The problem.** A model's study of `525c1981` found short files and huge types: the files had been split, and the responsibilities had not.
Any method of `directory.State` could write any of its fields. The types had grown since.

| type | methods before | its own now | split into | the largest of those |
|---|---|---|---|---|
| `directory.State` | 303 | 13, two of which convert a snapshot's header | 19 components | `jobTable`, 35 |
| `cli.app` | 225 | 3 | `streams`, `session` and 12 families of commands | `clusterCommands`, 37 |
| `jobdir.Job` | 176 | 63, nine of which return a role | 9 roles | `Reading`, 26 |
| the placer's `switchboard` | 47 at `525c1981` | 26 | `sessionSet`, `router`, `needs`, `delays`, `sweeper` | |

The first three cuts came from a table of the fields and methods that each method uses. Methods were placed so that no use points upward.
That needed no change of logic: the code was layered already, and nothing said so.

## The directory

| option | for | against |
|---|---|---|
| packages | the strongest wall | most of 303 methods would be exported, and `Job`, `Account` and `Fact` would need a package of their own |
| named fields, as in `state.Jobs.Live()` | a caller sees which it uses | every caller in the ledger changes, and so do the frozen steps in `migrate` |
| **embedded components, each with pointers to those below** | no caller changes, and the compiler refuses a use that points upward | a caller still sees one wide type. Go's wrappers for promoted methods add 2.4 MB to a program of 92. A copy must be connected again |

Only the last was built.

**The stored form.** With tags on the components' fields, JSON would have had its keys in another order. So `header` stays as the stored form,
and reflection copies the fields by name. A test fails if a component has an exported field that it lacks.
150 seeds of 300 random commands, with a restore after every 37th, gave one digest of all outcomes, snapshots, updates and facts before and after the split.

- To look the fields up at each snapshot made that run take 27.7 s in place of 5.7. With their paths found once it takes 6.4. These are single runs.
- Two tests copy a `State` and make the copy forget its index. Unconnected, the copy would have answered from the original, and they would have passed for nothing.

## The command and a job's folder

A family of commands embeds only what it needs: an operator's cannot open a job's folder. The help of all 96 commands is as before, byte for byte.

A job's roles have no state, since all is in the folder, and its locks stay with `Job`. Here the callers did change, as in `j.Packer().Seal`, so `Job` is narrower from outside too.

## Words

| word | keeps | other meanings are now |
|---|---|---|
| stamp | a shard's word on a spent number | *input MAC*; a document's *descriptor*; an *endorsement* that is printed on a copy |
| witness | the second store | a report's *input echo*; a muster's *respondent* |
| window | the part of a job that is being dealt | the placer's `throttle`, the audit's `stock`, `cutFile`, `section` |
| slice | a range of a job's groups | a drill's *subfleet*, which its command line still calls a slice |

The study's *fingerprint* and *receipt* each had other meanings already. Its names for mark, watermark, muster and life were not taken, since operators meet those words.

## Statements

A program gave the call or the write to a field that opened an `if` or a `switch` a line of its own, in about 800 places.
It passed over the kernel, which is at its limit of lines, the frozen code, the shipped module's sources, whose hash would change, and files in which a planted bug names such a line.

The kernel may have no strings, so a failed invariant is named by a type, which the panic prints.

## Not done

- `control.caller` has 204 methods, and is now the largest type.
- `control` still counts exposure from the charges that a deleted run left, where there is no kernel to ask. It still shows a rerun as held before its shard has inherited the charges that will hold it.
- A few lines still serve old programs: `peercalls.go` keeps the placers that a command of `59ac79b` would drop, and `Unseat` and `Retire` write a mark that a running earlier release can read.
