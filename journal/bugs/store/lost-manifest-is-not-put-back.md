# A lost manifest was not put back

**Found by** a model that read the ledgers' code, and left a test that was expected to fail. An upload whose manifest the store had lost waited for the operator.

**Cause.** Ledgers may not write under `jobs/`, and gave placers no leave for any header of an open job.

**Fix.** The directory knows whether the job is deleted, so it gives leave for a running job's own manifest, and removes a damaged one first. A submit sends it again when it resumes, and when its packs are refused.

**Tests.** `TestASubmitSendsAgainAManifestThatTheStoreHasLost`, and `TestAnEmptiedManifestHidesNoOtherReasonAndTheSameSubmitMendsIt`.
`TestAnUploadWhoseManifestTheStoreLosesNamesTheStore` now loses it each time. The test that the status does not advise a submit is gone, since that advice is now right.

**Cost.** A resumed upload sends its manifest once more.
