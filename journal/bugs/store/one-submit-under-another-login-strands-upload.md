# One `submit` under another login stranded an upload

**Found by** a model that tested the customer's commands. Back under the right login, `submit` exited with 0 and uploaded nothing.

**Cause.** Any conflict marked the folder as settled, and a settled folder was never carried on.

**Fix.** The folder notes the account that it was offered under, and only that account's refusal settles it. The command asks the cluster how far the job has come, whatever the folder says.

**Test.** `TestAnInterruptedUploadOutlastsAnotherLoginAndGivesWayOnceCancelled`.
