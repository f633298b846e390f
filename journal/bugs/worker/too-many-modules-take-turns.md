# A worker that was dealt more modules than it keeps did little but compile

**Found by** a model that tried to break the fix of [modules that take turns](modules-compiled-again-at-every-turn.md). It took 33 modules, or more than `--memory` holds.

**Cause.** Shards deal their jobs in turn, so the module used longest ago, which goes first, is the next one needed.

**Fix.** A worker keeps up to 256 modules, as far as its memory allows. Once it has had to compile one again, its bids leave out the jobs whose modules it has dropped, for four times as long as that took,
or until it has had no work for a second. The bid sets those jobs apart from the ones that fail, so the status does not blame their input.
With 20 jobs of 20 MiB modules, two workers of 384 MiB had 2,343 groups accepted after 192 s, where they had 88 after 201 s, side by side on an overloaded host.

**Wrong guess.** Leaving jobs out did nothing by itself. Tasks of loaded modules were taken ahead, waited behind the compiles, and lost their modules to those. So a machine holds nothing ahead while it changes modules.
A shard at first took such a machine for idle between tasks, and held the jobs that waited long for want of owners. It now counts as busy.

**Cost.** On such a machine a job waits for its turn, and up to a fifth of the time goes on compiling. A bid names at most 63 jobs.

**Test.** `TestDozensOfModulesThatFitAreCompiledOnce`, `TestAJobThatMachinesPutOffWaitsItsTurnAndIsNotBlamed`, and the three in `internal/worker/agent/turns_test.go`.
