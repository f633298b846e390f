# Go's `Finish` labelled kept documents that had changed

**Found by** a model that tested the Go client. A rerun had a sound label for another text.

**Cause.** Nothing in a program's folder had a digest of its kept documents.

**Fix.** The file `kept` has one for each group that was run. Once the job is on record, other texts are `Invalid`. An earlier release's job has none, so it trusts the first that it sees.

**Test.** `TestFinishRefusesAKeptDocumentThatHasChangedAndSavesNothing`.
