# A document could end the user's turn

A model that tested the converter found it.

**How it showed.** Under a template whose marks were added with `add_tokens`, a document that held them answered for the model and asked anew.

**Cause.** Only tokens that the tokenizer flags as special were kept from documents.

**Fix.** `Chat.marks` finds the marks from the template itself: the added tokens that it writes for any role, or holds in any of its texts, and single tokens in brackets. They are written as special, so they are found before normalizing, and never in the document. The module refuses an earlier file whose template has an unflagged added token.

**Test.** The first two tests of `python/tests/test_chat.py`.

**Cost.** A mark that is also ordinary text, as SmolLM3's `<code>` is in HTML, is spelled out in a document. Marks of several ordinary tokens, such as Llama 2's `[INST]`, have no other spelling, so nothing can keep them from a document. The manual says so.
