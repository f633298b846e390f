# New form letters count as sent (open)

**Found by** a model that fixed the search under any ID.

**Cause.** Notices that differ only in a few digits at their ends have the same bytes as restamped copies. Only the customer knows which they are, and a refusal is the safe guess. Since [Bates numbers are left out](restamped-threads-get-a-second-budget.md), that also holds for a reference such as `INV-00123` on a line of its own.

**Test.** `TestKnownIssueNewNoticesWithFewDigitsCountAsSent`, which is expected to fail.
