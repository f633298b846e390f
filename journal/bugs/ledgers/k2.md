# K2: the hour was a sum over the job's life

**Found** in the project's own records. Many short shortages together raised the limit.

**Fix.** The count starts afresh with any new read, in an outage, and while only suspensions or other jobs' data keep the job short. It still outlasts a change of leader.
A real shortage of an hour still raises the limit, since the job must finish. `--merge-margin 2` rules that out.

**What failed.** Starting afresh whenever some owner might take a task: free parts of split combines, and a new leader's lots, make that so for moments in a job that stands still.

**Test.** `TestTheHourIsOneUnbrokenStretch`.
