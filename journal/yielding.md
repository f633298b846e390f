# A worker stays out of the way

*This still holds.*

**Problem.** A model's study tried the worker as a volunteer would. It could not get out of a game's way. After `pause` it ran at full speed for 20 s, and a change of `--cores` took a restart.
Its only manners were nice 10, which leaves it a tenth of a core that another program wants, and nothing at all where it shares no session or cgroup with that program. The aim is that a busy program lose under 5%.

## Yielding

Only the last of these was built. The others are weighed by their arithmetic.

| option | verdict |
|---|---|
| nice 19, or `SCHED_IDLE` | 1.5% or 0.3% of a shared core, but only within one session or cgroup. It does nothing about two threads on one core. It would starve the worker's own connection too, and the worker would go on taking tasks that it cannot finish |
| halt everything above a threshold of load, as BOINC does at 25% | One busy thread on 16 is 6%, and never trips it. A threshold low enough would stop a large machine for a browser |
| the kernel's pressure figures | They count the worker's own waits, and only Linux has them |
| sum the other processes' times | A container does not see them, and the cost grows with their number |
| **the cores' busy time less Capline's, and give up as many cores as that shows** | Chosen. It needs nothing of the scheduler |

**What others use is not what they want.** With equal weights, four threads beside one of the worker's on four cores show 3.2. Rounding that to 3 leaves the worker its core for good, and the program loses 20%. That was my first rule.
So the worker takes only whole cores, less a quarter of one: then a machine with no idle time always makes it give up another. `TestAWorkerThatSharesCoresEvenlyStillGivesAProgramAllThatItWants` tries every size up to 64. The price is up to one core more than the program needs.

**A reading is not atomic.** What Capline uses between the reading of the cores and that of its processes is an error, and the next reading has the opposite one. So a rise counts once two readings in a row show it.

**Each step has its own brake,** so fewer cores freeze the newest steps and lose nothing. A run that is still loading its module is spared, since an older run may wait for that compilation. A brake now tells the sandbox's meter at once, where that looked each second.

**A worker with no core left takes no work.** A trickle would keep it useful on a machine that is always busy, but a long task would then be copied, and its read wasted.

## What it does to tests and drills

The worker does not know that it is tested. Drills and the simulator run agents, which have no such manners. Tests of real workers already passed `--normal-priority`, which turns yielding off, and Capline's own servers never count as load.
A test of the default must allow for a host that others keep busy. So it gets its task at normal priority, and then changes the setting. `TestAWorkerAndItsSandboxesRunAtLowPriority` was ported in that way, and now also finds the sandbox by name.

## Figures

`scripts/yielding` starts a busy program beside a worker on all of four cores, and measures its first 10 s, so the time to notice it counts.
These are three runs, of three, six and three turns, on a virtual machine whose other cores had a load of 90 to 180.

| the busy program loses, in twelve samples | of its processor time | of its rounds |
|---|---|---|
| one thread | at most 0.4% | -6 to 15%; mean 5.7%, give or take 3.4 |
| four threads | 1.1 to 3.5% | -15 to 20%; mean 3.7%, give or take 6.4 |

The 4,127 groups took 8,254 grants, and none was given back. The only other owner was paused meanwhile, so this does not show what copies a long yield would cause in a fleet.

The rounds drift with the host, so the script also stops and starts the worker 90 times beside one thread, half a second each. That thread lost 1.7% of its rounds, give or take 1.8, and 1.3 give or take 2.0 in a trial of the method.
The two measures of one thread disagree, and the cause was not found. The long samples include the time to notice the program. They may also show the host putting the worker's cores beside the program's, which a guest cannot see.
So the aim is met in processor time and in the lasting speed. The speed of the first 10 s needs a quiet host.

On one, at `422fef68`, one thread lost at most 0.1% of its processor time and four at most 3.0%, in three samples each. The lasting loss was 1.6%, give or take 2.9, and 1,226 groups took 2,452 grants.
The rounds of the first 10 s still drifted too much to tell: one thread lost 4.7, 21.5 and −24.9%, and four lost −2.1, −8.4 and 1.2%.

The script's job first had a fixed size. On a quick host the worker ran out after three samples, and the script waited an hour for it. A trial now sizes the job, and a sample that ends with no work left fails the run.

| share of one core that the worker takes from a busy program, by the script `worker-takes-half-of-a-busy-core` | |
|---|---|
| `525c1981`, in the program's session, three runs | 9%, 9%, 9% |
| now, in a session of its own, one run | 1% |

That script now needs a core that nothing else uses. On a crowded one the worker rests from its start, and the script gives no verdict.

A reading took 3.5 ms among 556 processes, on a host with many of Capline's. It has since skipped those on other cores. The worker takes one each 0.4 s, or each 2 s while it is idle, and none while it is paused.

## Settings, pauses and installing

- **Settings change in place.** Starting the agent again would have been less code, and would lose each document that is running.
- **`capline worker --cores 2` beside a running worker still fails,** and names `worker set`. If it changed the setting and succeeded, a restart that came too soon would leave no worker.
- **An order's answer waits a second at most for its effect.** At first it waited for the next reading. At a load of 300 that took longer than the command waits, and a change that had been made was reported as failed.
- **Only the hours and the battery keep the 20 s of grace.** It lets short tasks finish, which saves reads, and nobody is waiting for the machine then.
- **`install` keeps the proxy's variables.** A service has another environment, and the worker promises not to go round a proxy.
