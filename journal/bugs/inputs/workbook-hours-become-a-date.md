# A workbook's hours became a date

A model that tested clients found this before any release had it. A total of 37:30 in the format `[h]:mm:ss` reached the function as `1899-12-31 13:30:00`.

**Cause.** Every format with hours was taken for a moment, and `[h]` was dropped as if it were a colour.

**Fix.** Elapsed time is written as hours, minutes and seconds. A format with only a time of day shows only that.

The test is `TestAWorkbooksTimesAreAsItShowsThem`.
