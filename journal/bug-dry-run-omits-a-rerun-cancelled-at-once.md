# A merge's dry run leaves out a rerun that was cancelled at once

- **Found by:** a model that checked a record of clients' requests under faults. It was the only broken check in ten runs.
- **Showed:** A rerun was opened while a ledger lacked the store, and cancelled. `owners merge --dry-run` never listed it, though its status showed the overrun after the merge. `7781b03` does the same.
- **Cause:** `preview` takes a run's own charges and those of later runs, and drops a line whose exposure is 0. This run had yet to inherit any. The status falls back to an earlier run.
- **Open:** No fix was tried. `preview` could fall back as the status does.
- **Test:** its script, which is expected to fail.
