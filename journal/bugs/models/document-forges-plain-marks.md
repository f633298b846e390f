# A document could forge marks that are plain text, and earlier files did not open

**Found by** a model that tested the earlier fixes. Under Llama 2's template one document had the tokens of two turns. A model that read the code saw that a file of `c84e5ac0` with unflagged marks was refused whole.

**Cause.** Such marks have no second spelling.

**Fix.** A document fails alone if the tokens that the model would read spell a mark more often than the prompt does. Marks are the template's unflagged added tokens, its bracketed words between turns, and all that ends the user's turn if that has no special token.

**Test.** `TestADocumentThatHoldsAPlainMarkFailsAlone`, and the second test of `python/tests/test_chat.py`, which had demanded the refusal.

**Cost.** The row says only `crashed`, since a result holds no reason.

**Not chosen.** Taking `Answer:` for a mark in a model with no template. It knows no turns, and every deposition would fail.
