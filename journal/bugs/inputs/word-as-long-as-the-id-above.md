# A word as long as the ID above passed for an ID

**Found by** a model that tried to break earlier fixes. Below `email_29`, the header "Filename,DocID,..." and "Subtotal,20" became documents. No release had this bug.

**Cause.** [The rule for random IDs](row-taken-for-a-header.md) went by length alone.

**Fix.** A cell with no digit is not one if it is a capitalised word, if the ID above is a stem and a number, or if that is hexadecimal and the cell is not.

**Test.** `TestARowThatContradictsTheHeaderIsRefusedByLine`.
