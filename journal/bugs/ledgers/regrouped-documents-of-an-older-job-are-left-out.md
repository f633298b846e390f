# Regrouped documents of an older job were left out

**Found by** a model that fixed `--only-new` for corrected families.

**How it showed.** A colleague's submit exited with 0, and a new family kept the rows that its members got apart.

**Cause.** One job that did not name its families ended the whole check.

**Fix.** Such a list has one digest of all its families. If the job's rows of the input still give it, they are as they were. Otherwise `submit` stops, until `--same-matter` names the job.

**Test.** `TestRegroupedDocumentsOfAnOlderJobAreNotLeftOutUnasked`.

**Cost.** A function of whole families needs that flag if a program sent them, or the input has only a part of such a job.
