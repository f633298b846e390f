# A rerun could quote part of an earlier release's upload

**Found by** a model that fixed the check of parameters.

**How it showed.** 400 bytes of a document passed.

**Cause.** Such a folder has no imprint, and the input is gone.

**Fix.** The client reads its sealed packs back, by the new call `read-pack`, and saves an imprint of them.

**Test.** `TestParametersQuoteNoDocumentOfAnyUpload`.

**Cost.** The first such rerun downloads the upload through the directory's leader. Documents that the job kept are in no pack, so the issue stays open for them.
