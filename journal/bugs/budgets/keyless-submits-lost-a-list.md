# Submits side by side, with no key, failed on each other's lists

**Found by** a model that tested the Go client with 32 submits at a time. About one in 600 failed with "no such file or directory", naming another job's list.

**Cause.** A login without the key takes the list of a job that has just opened from that job's folder. The job's own submit moves it from there to the profile's book.
If that came during the copy, the call failed. If it came just before, the list was missed.

**Fix.** A list that has left the job's folder is taken from the book, which always gets it first.

**Test.** `TestAListIsFoundWhileItsOwnSubmitMovesItToTheBook`.
