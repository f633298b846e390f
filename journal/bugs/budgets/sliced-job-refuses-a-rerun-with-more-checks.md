# A job in slices refused a rerun with other terms

- **Found by:** a model that tested jobs in slices.
- **How it showed:** `rerun --checks 2` was refused as bad input, whatever the fleet, though its dry run found room.
- **Cause:** The rule for choosing a cut, that no slice needs more owners than the whole job, was also applied to reruns. It turns on rounding, and a rerun has its upload's cut with terms of its own.
- **Fix:** Only an upload is held to that rule. A rerun's slices must just cover the job, each with its share. Since a slice may then need more owners than the whole, the plan of a rerun [goes by its neediest slice](dry-run-of-a-sliced-rerun-says-enough.md). The plan also refuses a margin that leaves some slice a limit of nothing.
- **Cost:** Such a rerun may need a few more owners than it would in one piece.
- **Tests:** `TestARerunKeepsItsUploadsCutThoughItsOwnTermsWouldChooseAnother`, `TestARerunsPlanGoesByItsNeediestSlice`.
