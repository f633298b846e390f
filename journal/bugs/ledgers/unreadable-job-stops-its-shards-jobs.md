# A job whose groups did not open still stopped its shard's other jobs

**Found by** a model that tried to break the fix for [unreadable uploads](../store/unreadable-upload-stops-other-customers-jobs.md), with workers of 16 cores.

**Cause.** A shard lets a new machine hold 16 tasks. The bad job's first deal took all of them, and the machine kept them for two minutes, or for good if the store had lost the packs. With over 16 cores it never left the job out.

**Fix.** When unreadable tasks may fill its places at a shard, a machine gives one back after 10 s, or 30 s if the store refuses it, and leaves out every job that has such a task there. Each result then earns four more places.

**Not chosen.** Leaving such tasks out of the shard's count would let a hoarder pass the bound by saying that it cannot read them.

**Cost.** In a store's outage of over 30 s, a machine that holds 16 or more of a shard's tasks gives one back.
A new leader starts every machine at 16 again, which [had its own bug](stuck-job-fills-hands-under-a-new-leader.md).

**Test.** `TestUnreadableTasksNeverKeepAllOfAMachinesPlacesAtAShard`.
