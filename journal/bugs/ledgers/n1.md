# The console gave an incomplete exposure as exact

**Found by** a model that tested the console. After a restore its list said "14 of 600" where `capline jobs` said "at least".

**Cause.** The page ignored that part of the record was lost.

**Fix.** The list and the job's figure say "at least".

**Test.** `TestAnExposureWithPartOfItsRecordLostIsALeast`.
