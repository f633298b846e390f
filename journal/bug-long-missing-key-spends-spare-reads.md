# A key that is missing for over two minutes spends spare reads

- **Found by:** a model that tried to break [the fix for a missing key](bug-missing-key-can-raise-limit.md).
- **Showed:** After a gap of 140 s, a job with room had 59 to 61 reads where 40 would do. Before that fix it had 70. The limit did not rise.
- **Cause,** by the code: Only copies wait for the key. At 120 s every attempt is lost, and its owner is recalled only if the job is short of room. Otherwise the task gets a further card, whose lot races the machine's taking it up.
- **Open:** No fix was tried. Recalling those owners whatever the room would also make a job with room wait for machines that have died meanwhile.
- **Test:** `TestKnownAKeyThatIsLongMissingSpendsSpareReads`, which is expected to fail.
