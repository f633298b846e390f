# An audit that does not take the ledger's word

## The problem
A customer has to be able to show a court that no volunteer read more than the cap. A recount by the ledger's own code proves little:
a mistake in a rule would be made twice, and agree with itself.

## Choices
**Rules written twice, mechanics once.** `internal/audit` shares the deck, the encoding and the signatures with the ledger, and none of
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

## Left out
The transcript does not commit to the bytes of results. A hash in each acceptance would let the customer prove which bytes were
accepted. At 16 bytes each it would add 10 MB to this job's 12.8 MB transcript, in the ledger's memory, and the operator holds the result keys anyway.
