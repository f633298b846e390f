# "9 more owners would be enough", and they were not

**Found by** a model that tested holds.

**Cause.** The shortfall was divided by the whole cap, but newcomers are dealt only the working limit, which they may even bring down.

**Fix.** `Outlook.Missing` searches for a number with which the owners who are there can finish, under the limit that the rule would then give.
It is at least what the waiting tasks need in different readers.

**Test.** `TestAddingExactlyTheOwnersThatAreMissingFinishesAJob`, seeded over terms, fleets and the time at which owners leave.
