# A later batch's prompt gave out an earlier batch's document

**Found by** a model that tested the customer's commands.

**How it showed.** A prompt with a whole kept document went to 6 owners of 6.

**Cause.** Parameters were checked only against their own input.

**Fix.** They are checked against every list and imprint that the profile has. A passage that many documents of another upload have does not count, since a prompt may have been part of their texts. `--other-matter` passes over a job.

**Test.** `TestParametersQuoteNoDocumentOfAnyUpload`, `TestAnotherUploadsDocumentIsFoundAndItsPromptIsNot`.

**Cost.** A job with parameters reads those files once more. Without the other job's folder, only a nearly whole document is found.
