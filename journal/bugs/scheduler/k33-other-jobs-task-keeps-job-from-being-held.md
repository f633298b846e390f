# K33: another job's task kept a stalled job from being held

**Found** in the project's own records, and shown by a model that tested holds.

**Cause.** Any one busy owner who could help set the idle time back to zero, and the status said that nobody had asked.

**Fix.** Only a fleet that is mostly busy does that, and the status then says so. Otherwise the job is held, and the reason counts the owners who are busy, at this shard or by their bids.

**What failed.** Judging a machine by its last bid alone: one whose offers had drawn nothing had used up its idle cores on paper, and looked busy.
Such offers, from stalled jobs at other shards, even kept an idle machine from a job that had cards for it. An owner whose draw has missed now gets no offer until the deck changes.

**One placer's word of delay** did the same, for as long as it was repeated: a job behind owners who keep their tasks stayed `running`, with no hold to resume and no hour. That word now excuses only owners who do not ask.
It still puts off copies of any machine's silent attempts, but only until they are lost, after two minutes.

**Tests.** `TestAJobThatNeedsOneBusyOwnerIsHeldAndSaysSo` and `TestOnePlacersWordOfDelayKeepsNoJobWaitingForOwnersWhoKeepTheirTasks`.
