# The console and the commands disagreed

**Found by** models that tested the console and `status`, with no scripts.

| what showed | cause | fix |
|---|---|---|
| A deleted job's page stayed, and a reload gave a red "Not Found". An ended job's page outlasted a logout | A page that was not live never asked again | It asks every 5 s whether the session and the job are still there. A missing job gets a plain notice |
| Two consoles on one host logged each other out | Cookies ignore ports | The cookie's name has the port |
| The console called a cluster healthy whose placer nobody could reach | It never visited the placers | It shares that step with `cluster status` |
| With a file in place of the store's `jobs` folder, the cluster was whole | A read takes that for no blob, and placers checked only the store's identity | In a folder they also open `jobs` |
| With the store away, a customer was told a server's path | The halted log's words went to every caller | Others than operators are told only that it waits for the store |

**Rejected.** Keeping an ended job's page live: it reads the job's exposures from its archive, where the status is mostly kept. Calling the cluster not whole whenever a job lacks its input: one customer's damaged pack would stop every rolling restart.

**Not mended.** In a bucket, documents that are missing or refused show in the job's status, and not in the cluster's. Errors of single reads and writes may still quote the store's own words to a customer.

**Tests.** `TestPagesFollowWhatHappensElsewhere`, in Chromium, `TestAPlacerThatNobodyCanReachKeepsTheClusterFromBeingWhole` and `TestCallsNameTheStoreWhileItIsAway`.
