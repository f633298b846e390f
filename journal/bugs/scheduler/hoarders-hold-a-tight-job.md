# Hoarders hold a job for which the rest have the bare room (a limit of the model)

- **Found by:** a model that ran modelled fleets.
- **Showed:** Beside eight hoarders, 16 owners have room for exactly the job's 240 reads, and 43 of 100 jobs were held. With 17 to 20 owners none was.
- **Cause:** With no room to spare, the last read must fall to the one owner who has room, and the seed may have given it that group already. That is why a plan keeps room back.
- **Tried and not kept:** Calling the roomiest of a lot's names first. 31 of 100 were still held. Only choosing the readers would pack a job exactly, and the seed must choose.
- **Test:** `TestKnownHoardersLookLikeMachinesThatARestartWillMend`. Only a rise finishes such a job, and its machines may as well come round, in which case a rise would have cost the margin for nothing.
- **Against `525c1981`:** A count over 80 seeds had suggested that the account of spare reads made this worse. On 400 seeds of this fleet 165 jobs stand after ten minutes, and 173 at that release.
