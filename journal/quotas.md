# Quotas that need no setting

*This still holds.*

## The problem
One customer could take all of the ledgers' room, or fill the blob store. But the reference load is one customer's, and takes four fifths
of the room on 8 GiB ledgers, so no small fixed share would do.

| default for memory | verdict |
|---|---|
| a fixed share, such as half | refuses the reference load |
| divided among all accounts | every cluster has the idle account `default`, and an idle cluster would refuse large jobs |
| nine tenths of what others leave | the first customer keeps 90% for good, and the third gets 0.9% |
| **nine tenths, divided among those that have jobs or were just refused room** | built |

The others were reasoned through. A lone customer gets 55 reference jobs in (`TestACustomerCannotKeepAnotherOut`). A newcomer starts at once in
the last tenth. If its job is larger, the refusal halves the first customer's quota for an hour, so room that comes free stays free.
Nothing is cancelled to make room. A job too large for its own share claims none.

Stored bytes are charged at submit, by the bound in the job's header. No store tells its size, so the default of 4 TiB is only a little over
twice the reference load. Before a job is admitted it can store only its header and module, and a customer has at most 1,000 such jobs.
A deleted job's ticket may still be good, so its blobs are removed once more when that has expired.

Settings are in the directory and the register. The checks run at the directory's leader, outside the log, since they depend on the hardware.
