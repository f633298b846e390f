# A deletion waits for writes that are on their way

*This still holds.*

## The problem
`delete` during an upload reported success, and placers went on storing packs under a ticket that lasts a day. After a restore it left the job's key,
which lay under the earlier incarnation. A shard could likewise finish writing an archive after the purge.

## Options for packs
Only the last was built.

| option | verdict |
|---|---|
| pending until the ticket expires | True, but a day long |
| tickets of a minute | Placers' clocks need agree only to an hour |
| a placer removes its own late pack | Placers face the internet, and may delete nothing |
| a tombstone under the job | A blob that remains for ever |
| **a placer looks for the manifest, and then has 40 s to store the pack** | Built. The purge removes the manifest, waits 45 s, and purges again |

The wait is within a client's default patience, so `delete` succeeds. Only a job with packs missing waits. The store says which, since a job that a restore lost has no shard to ask.
The price is one more request for each pack.

The purge also asks the shard's leader whether it is still writing an archive, and destroys the key under every incarnation.

## What is left
A store may carry out a write after its caller has given up. The sweep of uploads removes such a pack once the ticket has expired.
