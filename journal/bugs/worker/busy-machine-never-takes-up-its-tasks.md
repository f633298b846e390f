# After a brief suspension, a machine with other work never took up its tasks again

- **Found by:** a model that tested holds and the margin.
- **Showed:** Eight of twelve owners were suspended for 20 s, and then worked for another shard. The first job was held for owners who were there, and its limit rose from 20 to 30 under a cap of 40.
- **Cause:** A machine was reminded of a lost task only if it said that it had no work, which is only so if it owes no shard anything. The wait for a job's missing key rested on the same word.
- **Fix:** A machine whose owner is called for a task that it was lost with is reminded, whatever it says. While a key is missing, silence counts as that word does.
- **Cost:** A machine that is only slow with such a task gets an empty turn every 10 s.
- **Tests:** `TestAMachineThatIsBusyElsewhereTakesUpItsTasksAfterASuspension` and `TestAMachineThatIsBusyElsewhereTakesUpItsTasksOnceTheirKeyIsBack`.
