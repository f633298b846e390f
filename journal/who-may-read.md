# Who may read

*This still holds.*

A law firm could not keep the opposing party's machines off its documents. The cap bounds how much an owner reads, and said nothing of who.
A job now has `Readers` in its terms: tags that it requires, and enrollments that it excludes. [The manual](../docs/customer.md#who-may-read) has the rules. Times below are from a busy host.

## The test is one line of the kernel

An owner over the cap already got no key, not even one that it held. Every such test became `shutOut`, which also asks `Admits`, and `grant` asserts it.
So groups, combines, hand-overs, resends and parameters needed no case of their own. The kernel grew from 2,469 to 2,580 lines.

A job with no such terms pays two comparisons with an empty string. `BenchmarkAttempts` gave 1,868 to 2,281 ns an attempt before, and 1,789 to 2,067 after, which is noise.
Terms are compared with `==`, also by customers' programs, so both sets are strings in a canonical order, and lists only in JSON.

## When a tag counts

| option | why not |
|---|---|
| fix the set of readers when the job opens | It passes over all owners for each job. Taking a tag away would not stop a running job, and tagging more owners could not end a hold. |
| at each key, and a lost tag is a finding | The owner had the tag when it read. Each undertaking that lapsed would hold every job. |
| **at each key, and only a merge makes a finding** | chosen |

A forbidden reader stays out of that run even if it is tagged later, since the customer resumed "without that owner".

## What the transcript says

The audit repeats each lot, so it must know whom the kernel skipped. To record the fleet's tags would take some megabytes for each job at 500,000 owners.
But a lot is drawn from one of two drums. A holder of a ticket has read, so a change of its tags is recorded (`Tagged`). The kernel takes whoever may not read off the other list, by an ordinary `List` event.
The audit checks an exclusion by itself, from the manifest and the merges. That a reader had a tag stays the cluster's signed word, as it would under any scheme. One of the 32 kinds of event is left.

## A merge carries its tags

An archive takes later merges anew at each reading, and customers hold checkpoints over what those add. Judged by today's tags, a finding would come and go, and the cluster would sign two histories.
So the directory keeps the tags that each merge left its owner, and the register keeps them with the merge. They are keyed by the merge's members, since a restore renumbers merges.
`cmd/capline/readers_test.go` reverses both merges' tags, restores a backup from before the job, and audits against the earlier checkpoints.

It errs toward reporting. An owner whose tag was retired after a job ended is reported if it is merged later, and so is a replaced invitation that is merged before it is tagged.

## Reruns and batches

A run answers for what it gave out, by its own terms. If inherited reads counted, to exclude an owner from a rerun would hold that rerun at once and qualify a sound audit.
The directory refuses a wider rerun, and keeps a deleted rerun's terms, or deleting it would widen the next.

At first a run showed only the findings of the runs before it that were not deleted. So if the other party read in a rerun, the first job's audit still said "verified", and once the rerun was deleted nothing told of it, where an overrun stays.
Now every run shows all. A deleted run's charges do not say which run gave what, so they are judged by the first run's terms, which bind every run. `cmd/capline/forbidden_runs_test.go` has the case.

A later batch could inherit silently. But a script that shows no flag would then hide why a job is held, and would lose the terms with the first input that shares no document. So it is refused, with the flags to pass.
The terms are in the sealed list of sent documents, which outlasts deletions and restores.

## Names

Customers are shown no volunteer's name, since names may be mail addresses. They can confirm a whole one, and the operator tells them whom to exclude.

| tried | why it was taken out |
|---|---|
| a search by whole words, refused past 20 matches, so that a firm could find the other party | A list of first names would find most volunteers. And only the operator knows who is behind a name. |
| a status that names the excluded owners | A job may exclude 1,000 owners by number, and numbers count from 1. So each job would list 1,000 names. Only operators get them now. |

The manifest has numbers, since placers read it and the audit needs them. A plan must count only those who may read, so two plans still tell whether a known owner has a tag.

## Data

An excluded owner's machine downloaded the job's model, 91 MB for DistilBERT, and was dealt nothing. A shard now tells the placers whom all jobs with that data exclude, and they leave it off those machines' lists.
Owners who lack a tag still fetch it: placers know no tags, and a list of those who have one could be as long as the fleet, in every round. So do enrollments that are merged with an excluded one, since the policy cannot list an owner's.

## What went wrong

- A tag's holders were a map. Counting 500,000 for a plan took 372 ms under the directory's lock, in random order. A bit set, with a note of the last set of tags that passed, takes 10 ms, and 0.13 ms for a tag with 5,000 holders. Plans share the count until the fleet changes.
- The feed had a row for each tagged enrollment, and a new or restored shard needs all within a poll's 3 s. Grouped by their tags, 500,000 take 3.5 MB and 120 ms. A fleet in which every owner has its own set gains nothing by that.
- The policy kept its own copy of the list for lots. If an owner lost a tag and got it back between two surveys, only the kernel took it off, and a job of four owners was held with one combine left. Forty random histories and 16 storms missed that. It was found by reading, and the first test for it passed too, because it changed the tags before any list existed.
- A job calls the roll only of the owners with its tags, but the test for an outage still counted the whole fleet. Most then seemed unheard, and the hour after which the limit rises never ran. That showed when a test of the opposite case passed without its fix. Both now go by the job's own owners. With 30 hoarders among 93 tagged owners, and 300 others unheard, a modelled job takes 3 minutes, and took 68.

The policy keeps one list of owners for each set of required tags, shared by jobs, and made again when the fleet is counted. Excluded owners stay in it with no room, so an exclusion costs a binary search for each name.
