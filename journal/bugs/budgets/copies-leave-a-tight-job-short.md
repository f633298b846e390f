# Machines that came and went raised a tight job's limit

- **Found by:** a model that ran modelled fleets. The limit rose in 10 of 192 jobs.
- **Wrong guess:** That copies of slow attempts took the reads. In all ten they had taken none.
- **Cause:** The job's last lost attempts were dealt again after 120 s, though it was short of reads and machines came back after four minutes on average.
- **Fix:** Where 16 machines have come back, a job that is short waits four times their mean absence, up to 20 minutes. Each machine counts once until it delivers, or four could keep tasks by coming and going.
- **Cost:** Such jobs took about 22 minutes, where they took 21, with the first form of the rule.
- **Test:** `TestCopiesOfSlowAttemptsLeaveATightJobTheReadsForItsLosses`.
