# A job that does without suspended owners can run out of readers

- **Found by:** a model that ran modelled fleets through random faults, to check other fixes. It has not been tried on real processes.
- **Showed:** Two of 12 owners were suspended for a minute, which left the others exactly the room that the job needed. In 11 of 150 seeds it was then held for one read, with a true reason. An hour later its limit rose from 16 to 19 of a cap of 32.
- **Cause:** A job with no other work [gives up the room that it keeps back](../results/job-held-though-the-rest-could-finish.md) rather than wait for owners who are away. Its last card can then be for a group that all who have room have read.
- **Open.** No fix was built. Never giving that room up holds, for up to a day, jobs that the others could nearly always finish, which was a bug too. Waiting first would help only with short suspensions.
- **Test:** `TestKnownASuspensionThatLeavesTheBareRoomCanRaiseTheLimit`, expected to fail.

## Fixed

The cause above is only half. The owner who had paid for the last group was back, and had forgotten it, and nothing called it.
A task whose card nobody may take now calls those machines, and the hour does not run while such an owner is suspended. The test is now `TestASuspensionThatLeavesTheBareRoomRaisesNoLimit`.
