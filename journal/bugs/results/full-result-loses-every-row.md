# A family whose lines just filled its result lost every row

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** With a summary of 256 bytes, families of 793 and 795 got about 730 records, and one of 794 got none.
- **Cause:** `fit` left room for the summary's declared bytes, and one byte for its length. From 128 bytes on that takes two. If the lines filled their room exactly, the result was a byte too long, and every document was marked.
- **Fix:** `spec` alone works out room: `NumberSize`, `SummaryRoom` and `RoomForRecords`. That changes the bytes of such a result, and half-checked tasks must still match, so it holds in the new formats 5 and 6. A job in them needs the ability `fitted`, and is never dealt to an earlier worker. Formats 1 to 4 keep their bytes and sizes, and so this bug.
- **Rejected:** New formats for every module. After an upgrade no function would then run until the volunteers had upgraded too. So a job gets them only if its summary may have 128 bytes, and its largest group has more documents than `RoomForRecords`. The command knows that group, and a rerun reads it from the folder. A program's first run does not, and goes by the function alone.
- **Not changed:** A module with `combine` that declares no size has one room for lines and summary. If the lines leave too little of it, the summary does not fit, and the group is marked as the manual says.
- **Cost:** Such a job waits for upgraded workers. If its summary turns out short, a full result may hold one line fewer than before.
- **Tests:** `TestAFamilyThatFillsItsResultKeepsEveryRowThatFits` fills results in every way, on both sides of each size at which a length grows. `TestEarlierFormatsKeepTheirFullResults` has a digest that the code of `525c1981` made. `TestOnlyAJobWhoseResultsWouldDifferIsKeptFromEarlierWorkers` and `TestOnlyAnUploadWithAFamilyThatMayFillItsResultIsKeptFromEarlierWorkers` cover the choice of format.
