# A hung share took a thread of each ledger every 10 s

- **Found by** a model that tested long uptimes and a cloud's faults.
- **Showed:** With the store's share stopped, a ledger's threads grew without end. Go ends a program at 10,000.
- **Cause:** A system call on a hung mount ignores its context, and keeps its thread. The sample of recent blobs left one behind each time. So would any caller that gives up and tries again.
- **Fix:** The folder store itself counts the calls that have outlasted their contexts. While there is one, each new call first waits, with no thread, for a probe of a name that no cache can have.
- **The first fix had one probe only.** A model that tested it replaced the hung mount, which kept that probe for good, and so the placer served nothing. Another probe now follows after a third of the time so far, which is also the longest that a fresh mount goes unnoticed.
- **Rejected:** One call at a time for each caller, as the marks have, which every new caller would have to remember. A limit on all calls, which a few slow syncs would fill, and so stop the marks.
- **Cost:** A `context.AfterFunc` for each call. A single file that hangs on a share that otherwise answers still keeps a thread for each try.
- **Test:** `TestNoCallIsAddedToOneThatAHungShareHasKept`.
