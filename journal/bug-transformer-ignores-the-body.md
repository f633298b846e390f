# The transformer labelled an email by its subject alone

**Found by** a model that tested workers, with text as review platforms extract it.

**Cause.** The module took every line for a header until an empty one. `reference.py` did the same, so the test agreed.

**Fix.** Headers are lines that have a field's form, with their folded lines. Only an empty line ends them for certain, so without one all that follows the subject is read.
A folded subject is read whole, also by `examples/topics`. `convert.py` refuses a decoder, truncation on the left and labels that no record may have, and turns numbers into text.

**Cost.** Both examples' modules have new hashes. A body whose whole first paragraph looks like fields, with no empty line above it, still cannot be told from headers.

**Test.** `TestTheTransformerAgreesWithPyTorchHoweverDocumentsAreGrouped`, `TestASubjectIsReadOverAllItsLines`.

What is left falls under the known issue `transformer-skips-a-paragraph-like-headers`.
It cannot be fixed: by RFC 5322 such a line is a header, and the bytes are the same. A list of known names would have the model read real mail's many other headers, such as signatures, in place of its body.
