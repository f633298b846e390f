# An even share of other Capline processes hid a busy program

*This still holds.*

The test of yielding failed in CI, where the worker took 73 s to rest. Two earlier mends of the test had guessed at a sandbox that still compiled, and missed the cause.

The worker was kept to one core of 32, and took a 32nd of every other Capline process's time off that core's. Those kept some 25 cores busy, elsewhere, so a program that had the whole core showed as less than the background of a quarter. The 25 is inferred from the load.
A process that may also run elsewhere now counts by where its threads last ran. That reads a file for each of its threads, which only a worker that is kept to some cores pays for.

The test no longer races the task against the order to yield. It stops the sandbox itself, waits for the worker to rest, and wakes the sandbox, which the worker must then freeze.
