# An operator's token gets a transcript by reissuing the customer's (open)

- **Found by:** a model that read the threat model against the manual.
- **Showed:** `customers reissue` and then `audit` give a transcript, which the threat model of `7781b03` said that an operator's token cannot get. Results stay sealed, and the customer's own token stops working.
- **Cause:** A reissue hands the operator a token of the account, which keeps its jobs.
- **Test:** the script `operator-reissues-and-reads-transcript`, which is expected to fail.
- **Why it is open:** The threat model now says what happens, which is no fix. Asking for the job's secret with each transcript would end audits without the job's folder, and would leave a customer who has lost both token and folder unable to see who read its documents.
