# One text such as "1" kept `results -o` from replacing its own file

- **Found by:** a model that tried to break [the check of every cell](text-first-input-is-overwritten.md), which caused it.
- **Showed:** Two batches had the IDs 1 to 20 and 21 to 40, and one text of the second was `1`. Writing both to one file worked once, and then exited with 2.
- **Cause:** The file's first ID was on the second job's roll as a text, and only that job was asked whether it was an ID.
- **Fix:** A first column that is headed as IDs are is not compared with the roll.
- **Cost:** A moved input in the form of results, whose texts are under such a heading by a flag, is not protected. That falls under `output-replaces-an-input-like-results`.
- **Test:** `TestResultsAreReplacedThoughTheirFirstIDIsAnotherJobsText`.
