# Proving a group's input genuine without a hash per group in the ledger

*This still holds.*

## The problem
Placers attach ciphertext and are not trusted. A group's own cipher (AES-GCM) stops a placer alone, but not a placer in
league with the group's first reader, who holds the key: together they can seal other documents under it, hand those to
the checker, and have two honest-looking reports agree on a wrong result. The starting design answers this with input
hashes that the ledger authenticates. The memory target (4 GiB a node for 30 million groups) made us look at the cost.

## Options
These were costed on paper. Only the last was built.

| option | ledger memory, 30M groups | stored with each group | per grant |
|---|---|---|---|
| a 16-byte hash per group in the shard | 480 MB on every replica, all of it through the log before a job can open | nothing | 16 bytes |
| a Merkle root per pack in the shard, and a path beside each record | almost none | 384 bytes for packs of 4,096 groups, or every placer hashes every pack | 384 bytes, 12 hashes at the machine |
| the result's SIV covers the input's digest | none | nothing | does not work: the colluding producer reports the forged digest too |
| **a stamp**: the customer's MAC over the group's number and the ciphertext's digest | none | 16 bytes | 32 bytes in the report, one HMAC at the leader |

## The choice
Stamps. The machine reports the digest that it computed and the stamp that came with the record, and the leader checks
the pair under the job secret before it proposes the report. Neither enters the log. A record stays one contiguous
range, so a ranged read of one group is still one request.

What it gives up: the machine learns of such a forgery only after it has run the function on it. The function is
sandboxed and its failure reports carry the same witness, so a forged input can cost time, but cannot produce a
result, a failure or a new charge. The leader drops the report and turns the request into a resend.

## A wrong first idea
Deriving the stamp key from the cluster's secret and the job's ID would have spared the leader a table of job keys.
But volunteers see job IDs, so a volunteer who is also a customer could have asked for another job's stamp key.
