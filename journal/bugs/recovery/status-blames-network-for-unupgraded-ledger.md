# The status blamed the network for a ledger that was not upgraded

- **Found by:** a model that tested the upgrade.
- **Showed:** of a ledger that was left on `7781b03`, it said "let every placer connect to" it, and nothing of releases.
- **Cause:** placers refuse such a ledger, and its report does not say what it runs.
- **Fix:** each report has the version of replication. A ledger with a lower one than another is named for that, and not for its placers.
- **Test:** `TestALedgerThatWasNotUpgradedIsNamedAndNoLinkIsBlamed`.
