# An operator's token gets a transcript by reissuing the customer's (open)

- **Found by:** a model that read the threat model against the manual.
- **Showed:** `customers reissue` and then `audit` give a transcript, which the threat model of `7781b03` said that an operator's token cannot get. Results stay sealed, and the customer's own token stops working.
- **Cause:** A reissue hands the operator a token of the account, which keeps its jobs.
- **Test:** the script `operator-reissues-and-reads-transcript`, which is expected to fail.
- **Why no fix is possible:** `7781b03` also promises that a reissued token keeps its account's jobs, and its `Client.Transcript` sends only a token and a job's ID. The operator is given the new token, to pass on.
  So the operator's call and the customer's are the same bytes, and the cluster must answer both or neither. Asking for the job's secret would break those programs, and leave a customer who has lost token and folder unable to see who read its documents.

[reissued-tokens.md](../../reissued-tokens.md) has what was done later.
