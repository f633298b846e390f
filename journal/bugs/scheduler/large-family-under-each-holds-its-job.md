# A large family under `each` held its job while its owners worked on it

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** A rerun had one family of 1,500, whose documents each took a third of their limit. Its attempts were written off after 120 s, each further owner was given it, and the job was held for owners.
- **Cause:** An attempt had the limit once for each document of an average group, whatever its progress. No ledger knows a group's size.
- **Fix:** Under `each` an attempt's time runs from the last word that it has finished further documents. A word that gets no further than an earlier one counts for nothing. The worker now gives every document a step of that figure, which went by bytes alone, and stood still for small documents beside a huge one.
- **What a lie gains:** The time so excused shares one ceiling with the time that a machine says it waits, so a false word of progress keeps a task no longer than a false word of waiting did.
- **What is left:** That ceiling is an hour, or the average group's limit if that is more. A family that takes a machine longer is then treated as a wait that has lasted so long: with no fault, and dealt again only if the job can afford it. A job with no other reader shows as held until the results come. To lift the ceiling would give a liar the same. That is the known issue `family-of-hours-holds-its-job`: a family of three hours was held after 66 minutes, and finished on time. A cure would have the machine prove its group's size, as a report does, and would still let it keep a family that is truly large.
- **Rejected:** Allowing every attempt the time of the largest possible group. At the default limit a machine that keeps a task would then have 68 hours.
- **Tests:** `TestAFamilyThatIsGettingOnDoesNotHoldItsJob`, `TestAFalseWordOfProgressGainsNoMoreThanOneOfWaiting` and `TestEveryFinishedDocumentShowsInTheProgress`.
