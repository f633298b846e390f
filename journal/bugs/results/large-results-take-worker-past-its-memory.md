# Large results took a worker past its memory

A model that tested workers found it.

**How it showed.** With `--memory 384MiB` and results of 60 MB, a worker and its sandbox took 540 to 610 MiB.

**Cause.** A result had up to seven copies on its way from pieces to sealed records. Three were set aside, and only against other tasks. `Fits` counted none, and a result that waited for its upload was not counted at all.

**Fix.** Each step now makes one copy and drops the last: `Assemble` reads pieces in place and encodes once, saved work is sealed and opened in place, and pieces are saved 4 MiB at a time. `Spec.ResultMemory` says what that takes. It counts in `Fits`, in what idle sandboxes make way for, and in what a job asks of machines. Sealed records count until the task closes.

To count the declared size of records that vary would have shut small machines out of jobs whose records are short. So with `each` those are counted as they come, and the task is given back only if they outgrow the machine.

At first sandboxes made way for all that a whole group's result is allowed. That counted its output twice, and the pool ended the very sandbox that was printing it. That sandbox's buffer also grew by steps, and now takes its room at once.

**Test.** `TestPiecesAreAssembledWithOneCopy`, `TestATaskIsGivenBackOnlyIfItsResultOutgrowsTheMachine` and `TestAResultTakesMemoryUntilTheLedgerHasIt`.

**Cost.** A tight machine gives back tasks that it used to run, and starts no task while a result in its way is uploading. It collects garbage after each 16 MiB of such buffers. Without `each` a result counts five times its declared size. The script's job now finishes in 359 to 374 MiB. Without `each`, under `--memory 560MiB`, it finished in 457.
