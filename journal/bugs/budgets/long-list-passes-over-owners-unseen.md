# The audit said nothing of holders whom a long list left out

- **Found by:** a model that reviewed the audit.
- **How it showed:** A list of 150 strangers left out all 38 holders of tickets, and the report had no sign of it.
- **Cause:** Such a list keeps the bound on each owner's chance, so the audit did not count whom it lacked.
- **Fix:** It counts them as `left_out`, and lots whose list lacked most holders are a finding of their own.
- **Test:** `TestALongListThatLeavesOutEveryHolderOfATicketIsAFinding`.
- **Cost:** Two more passes over the tickets for each such lot. Honest jobs in a large fleet have the finding, and its words say so.
- **Not done:** Counting them as passes, as the known issue's test asked, would give every retry in a large fleet thousands, and bury a card that was steered.
