# A family that was taken to fit lost its last row

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** A family of 75, whose lines each had the declared 895,000 bytes, was sent. Its last row failed as too large.
- **Cause:** `RoomForRecords` had its own sum, with 3 bytes beside each line. A line of 16 KiB or more takes 4, as `resultTerms` knew.
- **Fix:** Both use `declaredTerms`. Such a family now counts as large, and is kept, split or refused.
- **Cost:** For some sizes a group holds one document fewer. No result's bytes change.
- **Test:** `TestTheRecordsThatAResultHasRoomForFitInIt`, against the encoder.
