# Workers that were fetching a module never came back after a long outage of the placer

**Found by** a model that tried to break the policy's fixes. `7781b03` has it too.

**How it showed.** Workers were fetching a module when the only placer went down for 200 s or more. Once it was back they reconnected with no pause, and never got online. Twelve sent it 2.0 million requests in under three minutes.

**Cause.** A placer is to be judged only by the wait on its own connection. But a module's download outlasts connections, and `attach` left a new link's `inputAt` at zero, which is the worker's start.
So the worker doubted each new placer at once, dialled it again, and moved before any answer came.

By reading, it is the worker's age that counts. Each doubt doubles its patience up to 30 s, and a placer is doubted after `storeGrace` and four patiences. A worker younger than 150 s thus breaks out, which fits the outages of up to 135 s that passed.

**Fix.** `attach` starts the wait for input. The other times that a placer is judged by were already set there, or are not read until they are set.

**Test.** `TestTheWaitForAModuleStartsAgainWithEachConnection` in `internal/worker/agent`, on a fake clock. It fails without the fix.

**Cost.** A new placer that sends nothing of a module is left after the usual wait for input, and no longer at once.
