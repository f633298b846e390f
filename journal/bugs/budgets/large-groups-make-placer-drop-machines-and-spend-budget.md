# Large groups make a placer hang up on sound machines

- **Found by:** a model that tested slow lines, slow stores and large transfers.
- **Showed:** A placer hung up 4,544 times, and the job made 238 reads for 100.
- **Cause:** A machine whose record did not fit in the placer's memory was dropped, and reported as gone.
- **Fix:** The record waits its turn (`placer/loading.go`), and the machine is told each second that it does. The same job made 100 reads, and nobody was dropped.
- **Test:** `TestOneJobsRecordsWaitTheirTurnAndLeaveRoomForAnothers`. It tests the pool, and only the script tests it under a gigabyte of records.
- **Cost:** A record that had to wait is read twice.
