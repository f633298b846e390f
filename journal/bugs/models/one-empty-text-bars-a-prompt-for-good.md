# One empty text barred a prompt in every later job

**Found by** a model that tested the fixes for parameters, which caused it.

**How it showed.** A batch had its prompt before each text, and one text was empty. Later jobs could not have that prompt as parameters.

**Cause.** The prompt was a whole document, in both the list and the imprint.

**Fix.** A sketch shows if all of its text is what three of eight sampled texts start or end with. Another upload's sent document of that kind does not count, in either record.

**Test.** `TestAnEmptyTextOfAnotherUploadDoesNotBarItsPrompt`.

**Cost.** None in size. It still counts if it was kept, or the upload had under eight texts, since it may then be a mail that the others quote.
