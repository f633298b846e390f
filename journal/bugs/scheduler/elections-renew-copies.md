# Elections in an overload earn more copies

- **Found by:** a model that compared releases.
- **Showed:** On its earlier workload, `TestElectionsRenewNoBudgetForCopies` failed 7 seeds of 12, with up to 4.074 reads a group.
- **Cause:** A copy that overtakes an abandoned attempt earns two more. A new leader cannot know how long the input of inherited attempts has waited, so it took them for abandoned, and each copy earned the next.
- **Fix:** A copy of an inherited attempt earns nothing.
- **Test:** That test, which now runs both workloads.
