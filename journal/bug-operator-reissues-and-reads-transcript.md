# An operator's token got a transcript by reissuing the customer's

- **Found by:** a model that read the threat model against the manual.
- **Showed:** `customers reissue` and then `audit` gave a transcript, which the threat model said that an operator's token cannot get.
- **Cause:** The two pages contradicted each other: a reissue hands the operator a token of the account, which keeps its jobs.
- **Fix:** None in the code. The threat model now says so. Results stay sealed, and the customer's own token stops working.
- **Test:** None.
- **What did not work:** Asking for the job's secret with each transcript would end audits without the job's folder, and would leave a customer who has lost both token and folder unable to see who read its documents.
