# `audit --owner` listed another owner's documents

**Found by** a model that tested audits. With the last rerun deleted, it listed those of the owner whose name was that number.

**Cause.** The audit sent the number as text, and the cluster took a name first.

**Fix.** `number:17` is always a number, and the audit asks so. Digits that are one owner's name and another's number are refused.

**Test.** `TestAnOwnersNumberIsNotTakenForAnothersName`.

**Cost.** `given` refuses such digits, which it took for the name.
