# A label with `&` garbled the summary, and owners were said to have colluded

**Found by** a model that tested the customer's commands, with a topic named `M&A`.

**Cause.** A module's `summarize` got the label with Go's escapes for HTML, and the example cuts a line without decoding it.

**Fix.** The label has only the escapes that JSON needs. It is still written anew, so that nothing that a row hides reaches a summary.

**Test.** `TestASummaryIsGivenALabelAsItWasPrinted`.
