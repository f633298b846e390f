# A ledger mended the record that a test had damaged

**Found by** CI. `TestADamagedCompletedRecordStopsAColleagueUntilTheSubmitIsRepeated` expected a submit to be stopped, and it went through, leaving out 1 of 40 documents.

**The wrong guess.** A model's study took that count for a fault of the matcher, since a prototype had given just 1 of 40 under 208 of 500 keys.
But one is the right number: the batch has one reply to a kept text, and the test's last line demands it.

**Cause.** The test was wrong. The failed run's log has a ledger writing the damaged blob again from its copy, a second before the submit. Ledgers look every five seconds.
Under `scripts/force chores`, which makes that a tenth of a second, the test failed at once with the same words.

**Fix.** It drops the ledgers' copies first, as the other tests of damage do. It then passed 152 runs of 152, each under a new key, so the matcher's verdict did not vary in those.

**Its kind.** Any test that damages `archives/` under running ledgers. `scripts/force chores` shows them.
