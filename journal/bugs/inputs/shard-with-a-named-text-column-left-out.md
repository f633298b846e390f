# A shard with labels was left out as results

**Found** by a model that tried to break [the rule on own files](../ledgers/own-files-sent-as-documents.md). With `--text-column problem`, 100 of 200 documents got no rows.

**Cause.** The keys that results have were set aside before any was asked to be the text.

**Fix.** Every key may be the text. Only the first may not be a path, since the IDs of results often are.

**Test.** `TestAShardIsReadWhateverKeyItsTextIsNamedUnder`.
