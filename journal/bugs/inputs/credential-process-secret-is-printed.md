# A `credential_process`'s secret was printed

**Found by** a model that tested clients and connectors. It showed when the output did not parse. No release had this.

**Cause.** The SDK's error repeats the output.

**Fix.** Only its cause is shown. A comment no longer begins within quotes either.

**Test.** `TestNoErrorRepeatsWhatACredentialProcessPrinted`, `TestNoCommentBeginsWithinQuotes`.
