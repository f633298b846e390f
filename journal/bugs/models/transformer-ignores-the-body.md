# The transformer labelled an email by its subject alone

**Found by** a model that tested workers, with text as review platforms extract it.

**Cause.** The module took every line for a header until an empty one. `reference.py` did the same, so the test agreed.

**Fix.** Headers are lines that have a field's form, with their folded lines. Only an empty line ends them for certain, so without one all that follows the subject is read.
A folded subject is read whole, also by `examples/topics`. `convert.py` refuses a decoder, truncation on the left and labels that no record may have, and turns numbers into text.

**Cost.** Both examples' modules have new hashes. A body whose whole first paragraph looks like fields, with no empty line above it, still cannot be told from headers.

**Test.** `TestTheTransformerAgreesWithPyTorchHoweverDocumentsAreGrouped`, `TestASubjectIsReadOverAllItsLines`.

**Later.** A first paragraph such as `Note: pay` was still skipped, since by RFC 5322 it is a header. A list of known names had been rejected, because the model would read real mail's rarer headers.
But that errs by reading too much, and the old rule by leaving text out in silence. So below the subject only listed names and prefixes, such as `X-`, are now left out.
An unlisted header there uses some of the model's tokens, and a first line of the body that starts with a listed name, such as `Date:`, is still skipped.
