# Some damaged blobs were believed, or not named

**Found by** a model that wrote `TestNoDamagedFileOrBlobIsBelieved`. That flips a bit in, cuts and empties each kind of file and blob that a simulated cluster makes, and fails for a kind that it does not list.
Modules and their data are not among them, since a sandbox stops the simulator's clock.

| what showed | cause | fix |
|---|---|---|
| After any restore, a flipped bit in the key to a customer's lists told every login that it lacked the key | another branch may rightly have chosen another key, so none was compared | a key that shares a quarter of its bytes with the directory's is damage, and is written again |
| A rerun was deleted with a damaged handout or charges, though its archive could have given them | only a missing one was made again | both are read, and made again. `TestARerunsDamagedRecordsAreMadeAgainBeforeItsArchiveIsDeleted` |
| The status did not name a lost handout | the directory did not know which reruns had left one | the deletion records its size. The register does not, so a restore from an earlier backup forgets it |
| An emptied slot kept a manifest from being sent again | the placer read it first | an open job's own manifest needs no slot |
