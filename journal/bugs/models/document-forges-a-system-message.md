# A document forged a system message

**Found by** a model that tested models. Under Llama 2's template, a document with `<<SYS>>` had the tokens of a true system message, and a sound row.

**Cause.** Plain marks were taken only from the texts around an answer.

**Fix.** Bracketed words with `sys` in them, around a system message, are marks too. Other brackets there may be the template's prose, and would fail ordinary documents.

**Test.** `TestADocumentCannotForgeASystemMessage`.
