# A frame in lower case got a second budget

**Found by** a model that tested pipelines of dataframes.

**How it showed.** After `text.str.lower()`, 200 documents went again under the same IDs, even with `--only-new`.

**Cause.** A text's letters kept their case, and its sketch its punctuation too.

**Fix.** New lists fold case, and their sketches leave out punctuation. Against a list of `c84e5ac0` a text is also tried in lower and upper case. A mixed original cannot be guessed, but that list has each core's length. If the lengths under its IDs are equal, or rise and fall together, the submit stops and asks for `--same-matter` or `--other-matter`.

**Test.** `TestATextIsKnownUnderAnyIDInAnyCaseAndWithAnythingAroundIt`, `TestAnOlderListThatCannotTellCountsItsIDs`.

**Cost.** Another matter whose texts have the same IDs and lengths as a job of `c84e5ac0` needs the flag. With new IDs too, such a job's export is still missed: `older-list-misses-a-renumbered-export`.
