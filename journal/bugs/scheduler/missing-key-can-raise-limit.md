# A key that was missing for a while raised its job's limit

- **Found by:** a model that tried to break [the fix for brief suspensions](brief-suspension-of-long-tasks-raises-limit.md). Modelled fleets then showed three more ways.
- **Showed:** After a key had been missing for 140 s, the limit rose from 16 to 18 of a cap of 32. After 119 s it rose to 22.
- **Causes, and their fixes:**

| cause | fix |
|---|---|
| Copies were paid for while the job could deal nothing. They turned into recalls, so the same spare reads were spent again | No copy is made without the key |
| An attempt counted as interrupted only by its machine's word, or after 120 s of silence. But a machine that has dropped its tasks says nothing | All count as such once the key has been missing for the 5 s after which machines drop them, and each machine is [called back](election-as-a-suspension-ends-idles-job.md) before its attempts are copied |
| What was dealt to a long silent machine's bid was lost at once, for the silence before it | Such an attempt has 1.5 s before it is judged |
| A recall stood on after its owner had taken the task up, and counted as a further vote. It hid a copy from the budget | It ends when its task is copied |

- **Checked:** In 1,500 seeded runs, with gaps of 6 s to 20 minutes and tasks of 2 s to 5 minutes, the limit rose in 40 before and in none after.
- **Tried and undone:** Ending every such recall at once. That changed the draws of `TestAMachineCannotKeepATaskByComingAndGoing`, whose job then took 49 minutes of the 40 allowed, though nine other seeds took as long as before.
- **Cost:** A job with no reads to spare waits for a dead machine until 120 s after its key is back.
- **Tests:** `TestAMissingKeyCostsNoRead` and `TestWhatIsDealtAfterAMissingKeyIsNotLostAtOnce`.
