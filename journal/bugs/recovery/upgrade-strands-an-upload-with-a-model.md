# An upgrade stranded an upload with a model

**Found by** a model that tested clients and connectors. The repeated command did not carry it on.

**Cause.** `--model` stands for a module that had changed, so the terms differed.

**Fix.** If a job has these documents and an earlier release's module for models, the request is weighed again with that module, from the job's folder. It is used only to find that job or carry it on. A repeated rerun finds its run likewise.

**Test.** `TestARepeatedSubmitWithAModelFindsTheLastReleasesJob`.
