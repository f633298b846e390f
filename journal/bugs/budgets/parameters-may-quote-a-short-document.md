# A prompt could quote a short document

**Found by** a model that fixed the check of parameters.

**How it showed.** "The safe's code is 7731-0046." passed.

**Cause.** Nothing under 32 letters counted.

**Fix.** A document of 9 letters and digits or more counts if it has four digits or five words, and the parameters have it between word boundaries.

**Test.** `TestATinyDocumentIsFoundUnlessItCouldBeALabel`.

**Cost.** A prompt must be reworded if it has, by chance, a whole document of five words. Fewer words stay open: "Privileged and confidential" is a slip sheet and a label in the same bytes, and to refuse it would bar ordinary prompts.
