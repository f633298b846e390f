# An audit that does not take the ledger's word

*This still holds.*

## The problem
A customer has to be able to show a court that no volunteer read more than the cap. A recount by the ledger's own code proves little:
a mistake in a rule would be made twice, and agree with itself.

## Choices
**Rules written twice, mechanics once.** `internal/customer/audit` shares the deck, the encoding and the signatures with the ledger, and none of
its rules. The deck's order is pinned separately, by values worked out with OpenSSL. The two sets of rules agreed on the first run,
on 500 stormy histories, each audited while running, at its end and after further merges. The suite now keeps 300.

**Steps, and not single entries.** Checking that each entry is allowed misses what is left out: a merge whose dependent checks are never
discounted, or an overrun that is never noted. So the replay divides the transcript into a cause and its consequences, and
reviews every task that changed when the next cause comes. A running job's last step is not reviewed, since a record closes when it
is full and can end in the middle of one.

**A list of groups for each owner.** The ledger finds the union at a merge by a pass over the job. Here a merge costs three bytes of a
hostile bundle, so the audit walks only the smaller owner's list. That also gives the exact groups of an overrun.

**A third verdict.** After a merge an owner can be over the cap although the ledger broke no rule. "Failed" would accuse the operator and
"verified" would mislead the customer, so that is "qualified".

**No option to share a running job's seed.** A checkpoint commits the ledger just as well, and reveals nothing.

## What writing it found
- **The manifest was not pinned.** The VRF fixes the seed for a manifest, but the audit got the manifest from the operator, who could
  have raised the cap in it, or added white space until the seed suited. The job's folder now keeps the hash of what it submitted.
- **Storms never split a combine.** None of 180 stormy or rough histories had a split. The test that every kind of entry occurs showed
  it, and a history in which most owners leave now covers splits and hand-overs.
- **A re-signed edit is not always a broken rule.** Two reports in the other order are a true history too. Only an earlier checkpoint
  catches that, which is why every audit keeps one.
- **Re-dealt cards could be steered**; see `steering.md`.

## Speed
A clean run of 600,000 groups by 22,000 owners, offline, three runs each, on a 32-core host at a load of about 200.

| version | CPU time |
|---|---|
| first | 3.7 s |
| attempts inside the task, a compact table of parents, and independence reviewed only after merges | 1.7 to 2.4 s |

The first profile was almost all cache misses, and AES was not among its top 14 lines. Each draw and report lands on a random task. Ten times the job took 30 s of CPU and 1.1 GiB.

The nine jobs of the `merge` and `server-faults` drills were also audited on the live cluster. One job of `merge` was
qualified, and the rest verified.

## An audit that grew faster than its job
The second release took 2.6 s to fetch and audit 600,000 groups, and 36 s for 6 million. So one finished job of each size, by about
40,000 machines of 22,000 owners, was kept on its cluster of `ce0ed8b` servers, and the two clients took turns on it. All ran on
10 cores of a 32-core host that other work kept busy. These are seconds, as medians of three, with the archive loaded.

| part | 600,000 before | after | 6 million before | after |
|---|---|---|---|---|
| fetch the transcript | 0.32 | 0.16 | 2.3 | 1.1 |
| verify it | 1.9 | 0.98 | 24.7 | 8.4 |
| of which the Merkle root and signature | 0.01 | 0.01 | 0.11 | 0.13 |
| of which decoding | 0.07 | 0.06 | 0.53 | 0.60 |
| fetch the sealed results | 0.50 | 0.35 | 7.1 | 4.1 |
| **`capline audit JOB`**, every run | 3.0, 3.1, 3.1 | 1.1, 1.3, 1.1 | 35, 39, 37 | 10.4, 10.4, 10.4 |
| its peak memory, MiB | 199 | 153 | 1,600 | 1,054 |

The guess that a server had a quadratic step was wrong: the ledgers' profile is copying, sealing and system calls, and no server was changed.
The replay waited for a card, a pointer and a task, one after another, and at 6 million almost none of them is in the cache.

- **Groups are one flat table, a cache line each.** At 56 bytes most tasks straddled two lines, so a third attempt fills the line.
  The price is that the table is made whole, so a bundle of a barely started job costs 64 bytes a group, where it cost 8.
  Filling it lazily would save little: draws are uniform, so 1% of them touch most of its pages.
- **Entries are read 128 at a time, and what they name is fetched first.** The transcript says which tasks come next, so the misses
  overlap, and no rule had to change. With the flat table, this was most of the gain.
- **The groups' results download during the replay,** and are kept as stretches with one outcome. They are still read after the transcript.
- **The transcript comes in four streams.** Results cannot, since only a page tells where the next begins.

Four more changes were tried on the larger bundle, and none stood out from the host's noise. The version that was kept took 6.2 to 10.8 s in those runs.

| change | seconds |
|---|---|
| batches of 32, or of 512 | 6.5 to 7.9; 6.2 to 8.2 |
| huge pages for the table | 6.5 to 11.7 |
| the deck keeps its AES outputs, so that a forecast and its draw share them | 4.9 to 11.6 |
| one tighter loop for all the fetching | 6.5 to 9.1 |

What is left is 190 to 260 ns an entry on one core, of which fetching ahead is about 30%. The rest is spread over the rules, the decoding and AES.

To show that it is as strict, both versions judged the same 45,600 histories and lists of results, most of them with a random edit.
Of these 32,107 failed, and every report was the same, byte for byte.

## Is it linear now?
One later run took 1.1 and 14.7 s, which is 13 times. It did not recur. Six runs on 20 cores took 0.56 to 0.72 s and 5.1 to 5.6 s, or 7.5 to 10.1 times.
Offline, 20 audits of the smaller bundle took 8.05 s and two of the larger 8.19 s. In their profiles only fetching ahead (2.1 to 2.4 s)
and growing slices (0.4 to 0.8 s) rose by much, so nothing was changed.

The deck is now [kept in pages](pauses.md) for the ledger's sake. That costs the larger audit 1% to 6% offline.

## A second set of rules
The kernel's rules replaced the release's, and one transcript can hold both. The replay keeps one set of owners and tasks, and has a table
of handlers for each version. At the upgrade it keeps every charge and vote, and rebuilds the decks from a rule that needs nothing off the
record: a group gets a fresh card for each first reader that it has yet to have. Copying the old decks was not possible, since cards that
waited to go in were never in the transcript.

The audit now says less about why a card was added, because that is policy. It says so, and reports the narrowest window and the
number of further cards drawn, which are the two ways to aim a group at an owner.

Writing the rules twice paid at once. The kernel had gained a rule, that an owner whose limit is the whole job is never full, and the first
run of the hostile policy showed the two copies to differ.

## Reruns carry their charges
A rerun's draws depend on what each owner read before, and its transcript first had only a digest of that.

| option | a rerun can be audited | cost |
|---|---|---|
| the digest alone | only with every earlier transcript, and with the list of groups left out, which was nowhere on the record | none |
| the charges in the transcript | alone, also after the earlier runs are deleted | an entry for each group that was read |

Charges must outlive a deleted run, so the second was chosen. With the earlier runs at hand the audit also works out their digest itself,
and compares. The entry names the run before it, which tells a bundle that the user forgot from a charge that the ledger dropped.

## Left out
The transcript does not commit to the bytes of results. A hash in each acceptance would let the customer prove which bytes were
accepted. At 16 bytes each it would add 10 MB to this job's 12.8 MB transcript, in the ledger's memory, and the operator holds the result keys anyway.
