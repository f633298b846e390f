# `--only-new` passed over corrected families

**Found by** a model that tested rows.

**How it showed.** A cumulative export tied ten known attachments to their mails. They kept the labels that they had got alone, with exit code 0.

**Cause.** Families were compared only for a job that had all of the documents.

**Fix.** A list has a digest of each family. If only known documents form one that no job had, and the function lacks `each`, the submit is refused. For an older list the job's folder tells.

**Test.** `TestKnownDocumentsInNewFamiliesAreNotLeftOut`.

Nothing tells if a program sent some of the documents, or an earlier release did and the folder is elsewhere: `regrouped-documents-of-an-older-job-are-left-out`.
