# Python raised nothing in a process that ignores SIGCHLD

**Found by** a model that tested the clients. `wait()` returned a cancelled job.

**Cause.** Every exit code reads as 0 there, and the error that the program had printed was dropped for that.

**Fix.** A printed error is raised whatever the code.

**Test.** `test_an_error_is_raised_in_a_process_that_ignores_its_children`.
