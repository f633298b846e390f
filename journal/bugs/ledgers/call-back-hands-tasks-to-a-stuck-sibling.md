# A call back handed a dead machine's tasks to its owner's stuck machine

- **Found by:** a model that tried to break [the call back](../scheduler/election-as-a-suspension-ends-idles-job.md), which caused it.
- **Showed:** An owner had two machines. One was stuck on a task, and the other died during an election. The job took 72 to 82 s, where it had taken 33 s.
- **Cause:** A call goes to an owner, and any of its machines could take it. So the call back handed the attempt over, with no test that the taker was ready.
- **Fix:** Such a call only reminds the machine that holds the task. The owner's others are offered it as before, if one of them is ready.
- **That was not enough** on real processes. During the call the stuck machine's hand emptied, its own task having been decided, so it seemed ready and was handed the tasks after all. After a call back a copy now comes first.
- **Cost:** A spare read, where a sound machine of the owner becomes ready only after the call back has begun.
- **Test:** `TestACallBackHandsNoTaskToAStuckMachineOfTheSameOwner`.
