# One stalled read made a job's results unreadable for ten minutes

**Found** by a model that tested the blob store through a proxy that stopped one answer halfway.

**Cause.** Nothing bounded a body that stops, and every later call joined the same load.

**Fix.** Every request and every answer is given up after 10 s with no progress (`blob/stall.go`), with an error that names the store. The call is then repeated.

**Test.** `TestOnlyARequestThatMakesNoProgressIsGivenUp`.

**Cost.** A store that needs over 10 s to begin an answer no longer works. It had a minute.
