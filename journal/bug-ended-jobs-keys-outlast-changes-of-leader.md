# The keys of jobs that a restore ended outlast changes of leader

**Found by** a model that recorded clients' requests under restores and kills. With the directory's leader restarted every 14 s, a key was still there after 121 s.

**Cause.** `destroyOnceStopped` challenges the old incarnation and waits 20 s, and each new leader begins again. That is the mistake of [K15](bug-k15-unowned-key-outlasts-its-minute.md).

**Open.** Nothing was tried yet. A restored cluster has by then ended the old one, which may make the challenge needless. But it is also what keeps a rehearsal
from destroying the keys of a running cluster of `7781b03`, so that case needs a test first.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
