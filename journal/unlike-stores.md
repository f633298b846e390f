# Stores that are not like Amazon's

*This still holds.*

## The problem
Release `59ac79b` tried only that a store refuses a false condition. Behind a proxy that imitated other stores:

| store | what happened |
|---|---|
| keeps versions | 1.5 million versions a day of one key |
| answers 412 to a quoted `If-Match`, as [reported of Ceph's gateway](https://github.com/block/buzz/issues/3002) and [of DigitalOcean's](https://github.com/slatedb/slatedb/issues/1818) | no leader, 290 writes a second, and `error=<nil>` |
| takes one write a second to a key, as [R2](https://developers.cloudflare.com/r2/platform/limits) and [Google's](https://cloud.google.com/storage/quotas) document | 84 changes of leader, and "whole" |
| is full, so that only uploads fail | "whole" |

None of those stores was run. The tests use our mock of each, and SeaweedFS with versions turned on.

## One trial
A ledger now uses a cell of its own as a mark is used, at each start: four swaps in a row, two false ones and a read. Until that passes it reads no mark, and so neither leads nor writes one.
`capline cluster try-store` runs the same function. A store that fails is tried again after a pause that doubles up to a minute, since each trial writes.

| store | options | chosen, and why |
|---|---|---|
| versions | refuse the bucket; a lifecycle rule; delete what each swap replaces | Delete. Amazon's rules count in days, and refusing would strand clusters on buckets with Object Lock, whose versioning cannot be turned off. A default retention can be, so only that is refused. It costs a second request for each mark. |
| quotes | always bare; an option; learn it | Learn it. A store that follows HTTP may ignore a bare ETag, which would make every write unconditional. A swap that is refused while the cell is still at its version can only be the quotes, as no value recurs. The trial settles the form, and then proves that it refuses a false condition. |
| one write a second | a mark a second; a ring of keys; refuse | Refuse. Every call would wait over a second and a failover two, and a ring needs a new proof of fencing. |

The library repeats a throttled request, which would have let such a store pass. Swaps use a client that repeats nothing, and the replica has its own retry.
A store that allows a burst can still pass, so a throttled swap is also named by `cluster status`.

## A store that fails only some writes
The probe of the store only reads, and a probe that wrote would bring back the [idle writes](idle-writes.md). It would also be small, and made with a ledger's credentials, so it would miss a full store and a placer's policy.
So real writes are watched. A ledger remembers the last failure under each top folder for 15 s, which outlasts its retries. Each placer tells the ledgers how its last upload went,
and the newest outcome stands for 15 minutes, since a customer gives up long before the operator looks.
