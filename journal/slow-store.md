# Repeating slow requests to the store

*This still holds.*

## The problem
With a tenth of the store's requests taking 5 s, grants fell to 44% of their rate, with over 50 elections in 30 s. One call for a mark runs at a time, and after 3 s a leader resigned to a peer with the same store.

## What is repeated
A try that is given up may land at any later time. So the rule is by request, and not by folder as in the prototype:

| request | if its first try lands late | |
|---|---|---|
| a read | nothing | repeated |
| a write on `If-Match` | it is refused, since no value recurs | repeated |
| a deletion of a named version or upload | that name never comes back | repeated |
| any other write, `If-None-Match` too | it could bring back a key or a pack after `delete` | waits |
| any other deletion | it could remove a list or an archive that was written since | waits |

So a submit, an upload and an archive still meet the slow tail. None of those is between a machine and its next key.

A repeat may be refused because the first try succeeded and its answer is slow. The prototype took that for a lost race, which the trial of a store would have called a false refusal.
A mark's first answer gets one more wait, and after that the leader is told that the write is in doubt, and reads the mark.
We first did that for every swap, and on a busy host a race of three had no winner. Other swaps now wait 30 s. Reading the cell back would not do, since racers for an owner's number write equal values.

The wait is four times the running median, and at least 0.1 s. A fixed 150 ms would repeat every request to a store that is far away.
A listing waits at least a second, and four times as long for each further try, since [its length may be what makes it slow](million-on-many-hosts.md#the-whole-a-third-time).
Answers earn the repeats, so 1,000 requests to a store that is down, or slow throughout, get at most 64.
A repeat after a failure closes its connection: the pool hands out the latest one first, and would stay with a failing gateway.

## Who resigns
Each node says whether a call of its has failed, or taken a second, in the last 10 s. A leader that waits for its mark resigns to a peer that says no.
It also resigns if reads fail outright, or after 10 s, since callers learn that the store is down from a group with no leader. This is all that helps on a folder, where nothing is repeated.

## Measured
One run of 1,000 machines on a store 20 ms away, on a busy host. The two changes were not measured apart.

| fault | share of the steady rate |
|---|---|
| 1%, or 10%, take 5 s | 91%, 91% |
| 10% get 503, or `SlowDown` | 92%, 89% |
| one gateway of three gives 503, or hangs | 91%, 91% |

With no fault at all, the same phases had 90 to 95%, so most of that loss is the load's own.
A later run at a host load of 600 to 800 had only 72% with a tenth taking 5 s. The next, given priority over that load, had 89 to 92% in every phase.

Repeats were not tried under load on SeaweedFS, which makes a writer that meets another wait for a second.
