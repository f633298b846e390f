# Revoking one of an owner's names revoked the others in silence

- **Found by:** a model that tested the operator's commands.
- **Showed:** after `owners merge OLD NEW`, `owners revoke OLD` also revoked NEW, for good, and reported only OLD. The manual said that each name keeps its own standing.
- **Cause:** merged names are one person, so a change of standing has always reached them all. The manual's sentence holds only for the merge itself, and the command printed its arguments.
- **Fix:** the ledger's answer lists the other names, and the command prints them. The manual and the help say so beforehand.
- **Not taken:** changing only the name that is given, which would leave a barred person's other machines at work.
- **Test:** `TestAChangeOfStandingNamesTheMergedOwnersThatItReaches`.
