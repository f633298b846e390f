# K25: the status says "whole" though nobody can reach the placer (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** with the only placer listening on another port than tokens name, `cluster status --config` exits with 0, and `login` with 5.
- **Cause:** the status goes by placers' links to the ledgers, and nothing dials a placer's public address.
- **Test:** the script `k25-whole-with-placer-out-of-reach`, which is expected to fail.
- **Why it is open:** what a ledger can dial says little of what volunteers can, so a probe from there would be wrong both ways. No fix was tried.
