# A joined file was refused at an export with no rows

**Found by** a model that tried to break the rules for families. `Custodian,DocID,Body` with nothing below it "could be a document".

**Cause.** The evidence for a header was an ID in the row below, which an empty export lacks.

**Fix.** It is a header if it has headings where the ID and the text were, no row follows it or a header does, and the IDs above are not words.

**Test.** "with other columns" and the case after it, in `TestARowThatContradictsTheHeaderIsRefusedByLine`.

**Cost.** None known. With unknown names in those places it is still refused by line.
