# A dry run called a lawful reader forbidden

- **Found by:** a model that tested who may read.
- **How it showed:** An owner whom only a rerun excluded, and which gave it nothing, was foretold as a forbidden reader.
- **Cause:** The dry run set one run's terms against the exposure of all.
- **Fix:** Each run is judged by the merge's own rule, and its line has the findings of all runs, as its status would.
- **Test:** `TestADryRunGoesByWhatEachRunGaveAndHasFound`. The seeded test, at its one usual seed, passed with the old rule put back.
