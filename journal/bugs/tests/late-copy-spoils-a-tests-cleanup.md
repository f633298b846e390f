# A late copy spoiled the removal of a test's folder

Found by a model that ran the tests many times: `TestNoCopyTakesTheRoomThatALedgersLogNeeds` failed in 14 runs of 479.

A copy is offered to several ledgers, and nobody waits for the offers that lose. One was still writing its draft while the test's folder was removed.
The product was right. The rig now waits for such offers before it removes the folders, and no assertion changed.
