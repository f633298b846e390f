# One mail was refused as a mailbox

**Found by** a model that tried sound inputs. A body line "From what I hear" was followed by "PS:" or a link.

**Cause.** [The wider rule for separators](../results/mailbox-gets-one-label.md) took any word with a colon for a header. No release had this bug.

**Fix.** The line must also have a time to the second, or one of the headers be one of mail.

**Test.** `TestAFileOfManyDocumentsIsKnownInAnyForm`.
