# A pause during a compile put jobs off for four times as long

**Found by** a model that read the worker's rule for taking turns with modules, and shown on a fake clock. After a pause of 90 s, a busy machine left out the jobs whose modules it lacked for six minutes. So it did after waiting for a module with no placer.

**Cause.** Compiling was timed from its start to its end.

**Fix.** It is counted at each of the reviews, four a second. A longer gap counts for one second, and time without a placer for none.

**Test.** `TestAPauseOrAnOutageDuringACompilePutsNoJobOffForLonger`.

**Another lead,** followed by reading. Ledgers of `7781b03` refuse any bid that names shunned jobs, with a zero ID or without, so a new worker would reconnect until its rest ended. The upgrade takes servers first, and the way back takes workers back too.
The changelog now says that the order matters. A worker that left the list out after a refusal would let a placer have it charged for a job that it cannot run.
