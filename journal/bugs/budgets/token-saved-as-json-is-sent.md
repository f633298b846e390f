# A token that was saved with `--json` went to volunteers

**Found** by a model that tried to break [the rule on own files](../ledgers/own-files-sent-as-documents.md). Two owners each were given a customer's token and an invitation.

**Cause.** A token was known only after white space, and reports not at all.

**Fix.** A token is also known under the key `token`, and a customer's reports by their first keys, indented or not. The test saves them from the real commands, so a change of their shape is noticed.

**Tests.** `TestReportsThatWereSavedAsJSONAreLeftOut`, `TestCaplinesOwnFilesAreToldFromDocumentsThatResembleThem`.

**Cost.** Reports that were saved as text, or whose keys were sorted or picked, are still documents.

**The opposite mistake,** from that model's reading: the record's folder was known by names alone, so a folder with documents named by their hashes under `lists/` was left out whole. Its lists and keys must now be such.
