# K21: the transcript does not commit to results' bytes (partly open)

- **Found by:** the project's own records.
- **Showed:** two runs with other results have the same transcript, so a cluster could change a result after an audit, and the next audit passed.
- **Fix:** an ended job's checkpoint has a further signature line, with a digest of its sealed results. The audit hashes the results that it downloads anyway, and compares them with that and with every kept checkpoint.
  The ledger works the digest out when it is asked, so jobs of every release have it. Transcripts and bundles keep their formats, and an earlier release passes over the line as a stranger's signature.
- **Test:** `TestAClusterCannotChangeAResultThatItHasSigned`, and `anArchivedJobReportsLaterMerges` for the ledger's part.
- **Cost:** the ledger reads an ended job's results once more for each audit.
- **Not taken:** a digest in each acceptance. That is a new format, adds 16 bytes or more for each task to a transcript of 25 a group, and does nothing for jobs that have ended.
- **Still open:** nothing is signed of a running job's results, since the set still grows, and a digest of it could not be compared with a later one. And once the last rerun is deleted, as its customer asked, no record is left against which to check the count over all runs.
  `TestKnownATranscriptIsTheSameWhateverTheResults` and `TestKnownNothingChecksTheCountThatADeletedRerunLeft` are expected to fail.
- **No fix:** that the bytes are those that owners reported. That takes signatures by volunteers' own keys, which the operator enrolls.
