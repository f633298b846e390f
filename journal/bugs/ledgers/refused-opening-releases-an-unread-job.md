# A submit that a quota refused ended an unread job's reruns

**Found by** a model that fixed the survey's releases.

**How it showed.** The cancelled job could no longer be rerun.

**Cause.** The client released it, and then asked for its own job.

**Fix.** The submit names such jobs, and the ledger releases them once it has reserved room.

**Test.** `TestASubmitThatAQuotaRefusesReleasesNoUnreadJob`.

**Cost.** The release and the binding are still two entries, so a rival with the same documents can open between them.
