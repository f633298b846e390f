# A text that an earlier release sent is new in a form that loses its bytes

**Found by** the model that mended [line ends](../budgets/same-texts-get-a-second-budget-as-csv.md). Mail with both CRLF and LF that `7781b03` sent as JSON Lines has only LF as CSV, and got a second budget. **Partly open.**

**Cause.** That release kept a digest of the exact bytes. A text of n lines has 2^n forms, so they cannot all be tried.

**Fix.** Its lists also have a digest of each ID. If at least one in eleven of the IDs that an input shares with such a job has the same text, the rest count as copies, so `--only-new` labels them on the customer's machine.

That failed where every text had such line ends, as all the mail of one program has. So for 256 rows up to 512 further forms are tried: CR alone, every legacy encoding, any mixture of up to six line breaks,
and in longer texts another line end from the start or at one place. If one in eleven of that sample is found, and at least three, the IDs count in the same way.

**Left.** Where hardly any text is found even so, or the IDs are new, the list and the input have nothing in common that another matter lacks. Going by IDs alone would stop every customer who numbers each matter from 1.

**Cost.** A document that really changed under the ID that such a job had is labelled locally, and not sent. The search hashes up to 256 MiB each time that an input is compared with such jobs.

**Test.** `TestATextOfAnEarlierReleaseIsKnownByItsIDAmongOthersOfItsJob`. `TestAnExportThatAnEarlierReleaseSentIsKnownInAFormThatLosesEveryTextsBytes`. `TestATextWithManyMixedLineEndsThatAnEarlierReleaseSentIsKnownWithOthers` is expected to fail.
