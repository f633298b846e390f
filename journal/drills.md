# Drills: how to judge a cluster from outside

*This still holds.*

Figures are from one 32-core host that was shared with other heavy work throughout (load average 40 to 400).
Counts and sizes are sound. Times are upper bounds.

## Records that scale to 60 million grants
The largest drill has 120 million keys and 60 million reports. As CSV rows of about 60 bytes that is over 10 GB,
written by the very processes that compete with the servers for the host.

A slice therefore writes one binary record for each *hand* and each *request*, with the times once and the tasks as varints,
into a buffer for each job. It streams the buffers to the coordinator, which appends them to a file for each job.
After 10.0 million tasks of `brackwater-fifty` those files held 240 MB, or 24 bytes a task. In a 15 s profile of that run the
coordinator used 4% of a core. In the slices, the drill's wrapper around each task took 3.9% of the samples, and most of that was
the real function; the rest was the real agent and its system calls. CSV is made afterwards, off the clock.

Slices could have kept their own files and handed them in at the end. Streaming won because the moment `"overrun"` needs
machines' keys while the drill runs, so the stream had to exist anyway, and a second path would have added nothing.

Checks index a job's records in flat arrays, with no map for each task. One job of 5 million groups and 10.2 million grants
took 80 s to read back and check, and the coordinator peaked at 3.3 GB. Opening results on several cores, and fetching the
transcript beside them, made that 46 s (one run each).

## Do the checks catch anything?
Doctored histories are in the tests. To try the whole chain too, six bugs were built into the real binary, one at a time, and run
on one job of 4,000 groups. The same drill passed without them.

| planted bug | what the drill said |
|---|---|
| one draw in a thousand left out of the transcript | charged first, 8 times |
| two draws in three not charged | cap: 299 groups where the cap is 200 |
| a result accepted on one vote | independence 2,772 times, and 54 wrong results |
| an owner may combine what it has read | independence, 30 times |
| a finished job hides one result in fifty | one result 37 times, and 175 gaps in results and combines |
| the merge is sent for the wrong owners | an unreported overrun of 393 groups, and independence 7 times |

One check goes beyond the six promises: a finished job must have a result for every group, and every group in exactly one
combine. It found the first real fault. In `server-faults`, machines that always fail and machines that lie, about 2% of the fleet,
had made the ledger give up a sound combine of 17 groups, and the job still read "finished". Every result that existed was
right, so no other check would have noticed.

## Stalls and waits without asking the servers
Both figures are defined by "work that the machine may take", which only the ledger knows.
- Sampling the ledger's counts would trust the thing under test, and goes blind in the very outages that matter.
- The longest gap between a job's grants counts a hold, or a fleet that is simply busy, as a stall.
- Chosen: a grant proves, afterwards, that its machine could take its card. That gives an interval in which both were waiting.

Timing only the request that was answered with keys would have flattered the lottery, which parks a machine and wakes it later.
So a wait starts when the machine fell idle, if its card existed then.

The price is that a card counts as existing before the ledger chooses to offer it. `pause-storm` showed a stall of 8.65 s with
no server fault, at a point where nearly all undealt work was waiting on paused machines. Which card it was has not been traced.

## A disk as it was five seconds ago
A rollback's target and moment are unknown until they come, so every ledger needs rolling copies.
Copying 720 MiB, about one ledger's folder in `brackwater-fifty`, took 0.38 to 0.43 s, and hard-linking it under 0.01 s.
A real copy also needs the server stopped to be consistent, and a pause of that length is itself a fault. While ledgers only append,
a link and a length are a copy. On Linux the log has since come to write into up to 512 KiB of zeros that are already in the file
(`log-storage.md`). A copy gained those later writes, so a group was rolled back by less than was asked, and a quiet one not at all.
Every drill passed all the same, and only a reading of both pieces of code showed it. Each file's last MiB is now really copied.

A wrong guess: that a kill is instant. On the busy host a rollback of 5 s went back only 3.8 s, since copies were being
pruned while the kill waited. It showed only because the summary records what each event really did.

## Following jobs through a random placer
Status calls first went through a placer drawn at random, like reads of results. With one of two placers paused for good, a job's end
was seen 5.6 s late, and any moment in percent would have been as late. Status calls now stay with a placer that answers.

## The fleet's own processor time
A profile of a slice with 4,500 machines, at 233 µs a grant on a busy host, showed no cheap gain. Go's scheduler took 22%, system calls 15% and the collector 7%, and most of the rest was the real agent.
The drill's own code was under a tenth, of which the largest part, 4%, is the timer that stands in for a task's work. So the fleet gets cheaper only as machines send fewer messages.
