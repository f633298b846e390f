# What a small job waits for

*This still holds.*

## The problem
In `two-thousand-jobs` the floor is 12 s. At `4403e50` the last job opened at 50 s, ended at 90 s and was ready at 116 s. One small job alone took 66 round trips' time to submit, and 26 to archive.

All figures are from a 32-core host with a load of 30 to 340, one run each. Counts and processor time say more than seconds do.

## Where the time went
Profiles showed the processor time, and dumps of goroutines the queues. The queues mattered more, and no profile showed them.

| cause | change | by itself |
|---|---|---|
| A shard destroyed ended jobs' keys one at a time, at seven round trips each, and looked for no new ended job meanwhile | each job has its own task, 16 at a time | of 1,000 jobs, the last was archived 17.4 s after the last ended, and then 1.3 s |
| A ledger held one of 8 slots for manifests through six round trips and two synced copies | the slot covers one read. Claim, spare manifest, header and list are then checked side by side | 66 trips a submit, and then 60. It did not speed a burst, which the next row bound |
| A placer gave each upload one of 8 buffers, even a manifest of a kilobyte. Of 2,000 submits, 1,774 waited there | up to 1 MiB, an upload weighs its own size | 300 waited there. The host was too busy to time the burst |
| Lists were fetched one by one | twelve at a time, and one at a time if over 1 MiB | a new profile's first submit after 200 uploads, 20 ms from the store: 12.1 s, and then 2.5 s |
| Copies that arrived together spun for their folder's lock, for an eighth of the ledgers' time | one draft is created at a time | 3,000 copies: 8.9, 4.2 and 7.5 s of system time, and then 4.7, 4.3 and 4.5 |

The first guess was the archives, which were already written side by side. The second was the ledger's slots. The drill's own store also passed over all its objects for each listing, and no longer does.

**A second of trust was tried, and taken back.** Each write first checks the store's identity. Letting one check cover a bucket's new blobs for a second took a submit from 60 round trips to 53.
The argument was that a bucket which is exchanged in that second has only lost its last writes, which [the copies](../docs/blob-stores.md) mend. But no ledger copies a job's key or its input,
and a create that succeeds in another bucket says that a claim is free when it may not be. A check before each write leaves that open for one round trip, and not for a second.

## The lists of large jobs
[`capacity` had lost 30%](cost-of-the-rules.md) to its lists. Sending them beside the packs was not needed. A part went as base64 inside two layers of JSON, which scanned it seven times, and the drill computed each list on the clock.
With a quarter of that drill's fleet and groups:

| | half of the jobs open by, s | ledgers' CPU, s | requests, thousands |
|---|---|---|---|
| `73d01d6`, with one digest for a job | 0.8 | 32.4 | 193 |
| `4403e50` | 2.8 | 38.1 | 230 |
| parts follow the JSON as they are, with the first two rows above | 1.3 | 35.0 | 232 |
| and the drill computes lists while it seals, with the policy of that hour | 0.5 | 31.8 | 214 |

The last row is no gain for a customer. It moves work off the drill's clock, where sealing already is. The upload stays on it.

The whole drill, on a quiet host and in turn, then took 13.6, 11.7 and 10.9 s at `bbd3680`, against 12.8, 10.4 and 10.2 s at `73d01d6`, with 6 to 14% more server CPU.
Jobs now open as soon as they did, and all calls and copies in the first four seconds are 3% of the ledgers' time. Machines still make about 14% more requests, which was not traced.

## A burst
A customer's share was nine tenths of the room over the number of customers, whatever they used. Two ways out:

| option | cost |
|---|---|
| a queue of jobs that are accepted and not open | a new state for every command, restore and backup. Packs can be recorded only by a shard, so `submit` would have to wait anyway |
| **a customer may use what the others leave** | a newcomer may find only the last tenth, as it did beside a lone customer |

The shards divide the fleet by customer, so a burst takes turns on one share. A customer that is refused has its share kept for an hour, as before. One with 1,000 jobs begun and not open is told to wait while they are still opening.
Nobody is refused while other submits settle, so at first a steady stream kept a large job of another customer waiting, with no share kept: in a test, 50 later jobs passed it. The share is now kept during that wait too.

## Not done
- **The drill's limits, 40 s and 60 ms, were missed,** and [the work went on](cost-of-a-small-job.md). With 1,000 jobs the ledgers took about 300 ms a job before and after. In the first half minute a third of that was the policy's surveys and lots.
  With jobs of ten groups, which leaves little but opening and archiving, they took 64 to 82 ms.
  At `eb73eb6` the whole drill had every job open by 18 s, in place of 50. It then missed its deadline of 300 s while dealing, as the host's load rose to 646. On a quiet host, one run at `968968b` had its last results ready at 48.9 s, for 242 ms a job.
  Five more runs were cut off by a limit of 170 s that we had set, since sealing and checking take two minutes.
- **A small archive still goes up in parts,** which is five round trips more than one write. Its size is known once it is spooled, so the change is one line in `escrow.Put`. The scripts that test uploads in parts all use small archives, and would lose their subject.
- **About 52 round trips remain,** by a trace of the store's requests. That is 1.1 s at 20 ms.

  | step | trips | what they are |
  |---|---|---|
  | two tickets | 8 | a mark each, the claim, and a note before each ticket |
  | the lists, and the job's own | 8 | a mark each, the key, the listing and the write |
  | the manifest | 6 | leave, a slot, and the write |
  | the submit, until the directory has the job | 8 | the manifest's size and bytes, the claim and the spare, the key, and the entry |
  | the register | 5 | the piece, its cell, and the entry that says so |
  | the feed, and the status | 8 | |
  | the pack, and its record | 9 | |

  Each write follows a check of the store's identity, and each step is what the next may rely on after a crash or a restore. Overlapping the list with the manifest, and sending the second ticket with the submit's answer, would save about seven.
  Neither was built: a list without its manifest makes a restore count its documents as sent, and the gain is 0.14 s of a job that takes minutes.
