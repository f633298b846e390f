# A text that an earlier release sent is new in a form that loses its bytes

**Found by** the model that mended [line ends](bug-same-texts-get-a-second-budget-as-csv.md). Mail with both CRLF and LF that `7781b03` sent as JSON Lines has only LF as CSV, and got a second budget. **Partly open.**

**Cause.** That release kept a digest of the exact bytes. A text of n lines has 2^n forms, so they cannot be tried.

**Fix.** Its lists also have a digest of each ID. If at least one in eleven of the IDs that an input shares with such a job has the same text, the rest count as copies, so `--only-new` labels them on the customer's machine.

**Left.** Where hardly any text is unchanged, or the IDs are new, the list and the input have nothing in common that another matter lacks. Going by IDs alone would stop every customer who numbers each matter from 1.

**Cost.** A document that really changed under the ID that such a job had is labelled locally, and not sent.

**Test.** `TestATextOfAnEarlierReleaseIsKnownByItsIDAmongOthersOfItsJob`. `TestATextWithMixedLineEndsThatAnEarlierReleaseSentIsKnownWithOthers` is expected to fail.
