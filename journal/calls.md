# Calls through placers that are not trusted

*This still holds.*

## The problem
Customers, operators and enrolling machines reach only placers. A placer must not read their tokens or job secrets,
forge an answer, or gain anything by delivering a call twice or late. A drill's customers also poll 50 jobs throughout
and download 30 million results at the end, while 400,000 machines may be enrolling, so a call has to be cheap.

## The envelope
A call is JSON under HPKE (X25519, AES-256-GCM) to the cluster's key. The reply is sealed under the exporter secret, so
it opens for that call alone. A token carries the cluster's public keys themselves, so there is no first fetch to trust.
Anything unsealed, such as a placer's 404, sends the caller to the next placer and never ends the call.

A replayed call is answered again under the same exporter secret, perhaps with other content. That is why replies have
a random nonce: the usual counter would have repeated.

## Replays
These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| a timestamp and a window | callers must work with a clock that is a month out |
| a table of call IDs in the directory | it must forget in the end, and it does not cover a call that *failed* the first time |
| **every call is idempotent, and the few that are not safe later quote the directory's version** | costs those few one more round trip |

Most calls are idempotent by construction. The client makes invitations' secrets and sends only hashes, and a name is
never reused. A machine is its key. A job is its secret. Two cases remained:

- Reinstate, suspend, then replay the reinstatement. The directory refuses to change a standing that changed after the
  quoted version.
- A delete or a merge that failed with "not found", replayed once the job or the name exists. What was made after the
  quoted version does not exist for that call.

A submit is not dated. If it failed for a missing pack, its replay may succeed once the customer has uploaded the pack.
That opens the job that the customer asked for, once.

## Linearizable without a log entry each
Every call starts with an entry in the directory's log, which proves that the leader is current, so a revoked token
fails from the moment of its revocation. One entry is in flight and everything that arrives meanwhile shares the next.

`go test ./internal/ledger/control -run xx -bench Calls`: three ledgers and two placers as processes, TLS and fsync,
64 callers for status and 128 for enrollment. Two alternating runs of each variant. The 32-core host was badly
oversubscribed (load 113 to 209), so the rates are floors and only the comparison means much. CPU is all three ledgers'.

| variant | status calls/s | µs CPU each | enrollments/s | µs CPU each |
|---|---|---|---|---|
| one call an entry, one entry in flight | 673, 838 | 2,664, 2,683 | 356, 506 | 3,228, 3,140 |
| shared entries, gob between ledgers, envelope key derived per call | 2,508, 2,306 | 1,315, 1,202 | 3,762, 2,950 | 706, 721 |
| **shared entries, JSON plus raw bytes, key kept** | 4,934, 3,815 | 807, 837 | 4,344, 4,029 | 567, 569 |

The first row is the product with its batch limit set to 1 (in `commit.go`), so it has no folder under `experiments/`.

The wrong guess was gob, picked because it carries byte slices without base64. It sends and compiles its types again
for every message on a fresh stream: a profile of status calls put 39% of the shard leader's CPU there. Deriving the
HPKE key for each call was 12% at the directory's leader. The commit that fixed both says that it halves the cost. That
was written before the table was measured, and the saving is about a third.

Pages of results go as raw bytes all the way: 5.9 and 7.7 million results a second to 8 readers, at about 0.5 µs of
ledger CPU each. So 30 million cost about 15 CPU-seconds.

At full size (load 200 to 295): 220,000 invitations took 4.2 s. 400,000 machines enrolled in 98 s with the directory's
leader killed halfway, with no failed call and no machine counted twice. Each ledger's live heap was then 178 to 208 MB.

## What it costs
Every call passes through the directory's leader, so job reads stop while the directory has no leader, even if their
shard has one. Reading from a follower would lift that, at the price of a revoked token working a little longer. The one
call that does so is the cluster's health, which is wanted most when there is no quorum.
