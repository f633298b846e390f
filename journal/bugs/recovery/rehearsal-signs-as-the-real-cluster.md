# A rehearsal signed its own jobs as the real cluster

- **Found by** the model that fixed [a rehearsal's merges](rehearsal-waits-for-real-owners.md).
- **Showed:** The bundle of a job that only a rehearsal ran passed `audit --bundle --cluster` with the real fingerprint.
- **Cause:** A rehearsal needs the real keys for the real jobs, and nothing that it signed said where the job ran.
- **Fix:** The checkpoints of its own jobs have one more signed line. An audit gives those another fingerprint, and says why.
- **Test:** `TestARehearsalKeepsItsOwnJobsAndMergesApartFromTheRealOnes`.
- **Cost:** The audit of `c84e5ac0` fails such a job.
- **Wrong guess:** That it took a second key, and so a second pin in tokens. That would guard nothing more, since a rehearsal holds the real secret.
