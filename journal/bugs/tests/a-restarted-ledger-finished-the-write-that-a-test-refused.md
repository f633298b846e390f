# A restarted ledger finished the write that a test meant to refuse

**Found by** CI, under the race detector. `TestAListThatWasCutOffIsWrittenAgain/a_second_try_is_refused` expected a second write to fail, and it succeeded. Repeats showed that 4 times in 2,400.

**Cause.** The test was wrong. It started the writer between its two tries, only to read its config, and stopped it at once. A ledger that starts has the others finish what was cut off,
and now and then they were quick enough. The second try then rightly found the blob. With a wait after that start, it failed 80 times of 80.

**Fix.** The rig keeps each ledger's config, so the writer stays down. It passed 6,400 runs of 6,400. With the rule that it guards taken out of `Ensure`, it failed 48 of 48.
