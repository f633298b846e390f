# Under a limit on threads, workers crashed and no task ended

- **Found by:** a model that tested deployments in the field.
- **Showed:** Workers with 8 cores and `ulimit -u 40` finished no group in 150 s, and one of four crashed. The status blamed the job's input.
- **Cause:** A worker fitted itself only to cores and memory. It started sandboxes until no process had a thread to spare, and Go's runtime then ends whichever next needs one.
- **Fix:** As it starts, a worker on Linux reads the limit of its user and `pids.max` of its cgroups, and divides what is free. It lowers its own processors, and counts 10 threads for each sandbox or tensor host: they were seen to have 6 to 9, and one of the worker's waits for each. The runner starts no call without room for its processes, and idle ones make way for a new one. With room for fewer than two the worker is `unable`, and says why.
- **Rejected:** Lowering only the cores. Idle sandboxes of other jobs, and up to eight seats at a core, take threads too. Making calls wait in the pool: a halted call would keep its place from the combine that it was halted for.
- **What is left:** Other programs' threads are counted once, and for half of the limit at most, so that a passing crowd cannot make a worker unable for good. One that takes more later can still end a sandbox. A GPU's driver is not counted.
- **Tests:** `TestAWorkerFindsTheLimitsOnItsThreads`, `TestAWorkerAndItsSandboxesShareTheThreadsThatAreFree`, `TestNoMoreCallsRunThanTheLimitOnThreadsHasRoomFor` and `TestIdleProcessesGiveUpTheirThreadsToAFurtherOne`.
