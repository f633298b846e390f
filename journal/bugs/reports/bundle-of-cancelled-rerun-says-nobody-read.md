# A cancelled rerun's bundle said that nobody had read anything

**Found by** a model that tested audits. It gave 0 groups "in all 2 runs together", where an owner had read 30,000.

**Cause.** A rerun's own count stood for all runs before it had inherited their charges.

**Fix.** The count is that of the last run that had them. Without its bundle the report says that it counts no earlier run.

**Test.** `TestARerunThatHasYetToInheritItsChargesCountsThoseOfTheRunBefore`.
