# How much work a machine holds ahead

*This still holds.*

A worker of release `84cb0bb` took a hand of tasks, waited for the slowest, and then waited a round trip with every core idle.
The agent now keeps one queue over all shards and jobs, and starts each task when its own record is in. What remains to choose is the length of that queue.
A task in it is charged, is lost with its machine, and may be late at the job's end. Without it a core waits a round trip for each task, and each task costs a request.

## Options
`experiments/holding-ahead` has the variants and two fleets. In `homes`, 1,392 machines of 2 to 8 cores are 15 to 120 ms away, and tasks take 1 to 15 s.
In `dishes`, most of 525 machines are 500 to 700 ms away, and tasks take 0.3 to 2 s. The five variants of a fleet ran at the same time, once,
at commit `b21b546`, on a 32-core host with a load average of 90 to 320. Counts are sound, and times are upper bounds.
The steady rate is over 60 s (`homes`) or 30 s (`dishes`) in the middle of the run. Grants a request are over the whole run, with its start and end.

| held ahead | `homes`: groups a second | seconds (floor 114) | grants a request | reads a group | `dishes`: groups a second | seconds (floor 50) | grants a request | reads a group |
|---|---|---|---|---|---|---|---|---|
| none | 592 | 151 | 0.89 | 4.005 | 870 | 118 | 1.74 | 4.000 |
| one task | 615 | 148 | 0.90 | 4.011 | 993 | 107 | 1.90 | 4.000 |
| two round trips' worth | 614 | 154 | 0.95 | 4.011 | 1,389 | 81 | 2.66 | 4.006 |
| **that, and a batch** | 634 | 158 | 1.72 | 4.011 | 1,449 | 79 | 3.00 | 4.006 |
| that, and twice as much or two tasks a core | 622 | 150 | 1.71 | 4.022 | 1,425 | 80 | 3.01 | 4.005 |

- The round trips' worth is what feeds distant cores. It is two because a machine has one request open at a shard: a need that arises just after a request waits for that answer and then for its own.
- The batch hardly saves time, and nearly halves the requests at tasks of seconds. It is 8 tasks, a task for every second core, or 0.5 s of work, whichever is most, and never more than 10 s of work.
- More gains nothing, partly because the policy bounds what is held, and it passed the drill's limit of 4.02 reads.
- The finish times of `homes` differ by its last 30 s, in which a slow machine's last task and then a combine end. One run does not rank them.

At commit `6099ab3`, where the policy allows 4 s ahead and not 2, the chosen rule took 147 s on `homes` and 71 s on `dishes`, at a load average of 60 to 120.

## When to send a request
A request leaves when the queue is down to its round trips' worth, when a result has waited 5 s, when a core is idle, or at once near a job's end.
The steady rates below were counted in the agents, on a twentieth of `real-fleet` with its labs and one farm.

| tried | result |
|---|---|
| batches of 4, and results wait 4 s | 2.1 grants a request on machines of up to 8 cores, labs included |
| batches of 8, and results wait 5 s | 3.2 at homes and 3.5 at offices. An ask gets 4.0; the other requests only report, or say that the machine is there. With labs, 2.4 |
| after a short deal, ask again only when the queue has halved | `dishes` took 81 s. The policy deals short on every ask there, so the machines asked every 1.2 s |
| after a short deal, ask again with the next result, if the queue is low | `dishes` took 74 s. It still never polls |

Owners that the window's allowance holds back were the costly ones: labs made 1.0 grants a request and the farm 0.25, together 48% of the requests for 17% of the grants.
So a machine that is dealt less than its idle cores gathers its results as a busy one does, and a placer turns back its next ask if the shard has given it a rest.

## Real workers
Four `capline worker` processes of six cores ran the 6,046 emails at `--cost 3000` in 29 and 28 s, with their cores in tasks for 24.9 and 24.1 s of that.
The release took 29 s between those runs, and its cores were in tasks for 20.7 s. The host gave the 24 workers' cores only about 8 real ones, so all three runs were bound by it, and they do not compare the two.
