# One old failure of its input had a long task given back

A model that read the code gave the lead.

**How it showed.** By a unit test, a task whose input had failed once was given back at the next failure an hour later, which deletes its saved work.

**Cause.** Nothing reset `missingSince`.

**Fix.** The runner tells the agent when a task has finished more of its documents than ever before, and that ends the spell. A record's arrival does not, or one that is always damaged would be fetched for ever.

**Test.** `TestATaskThatHasAdvancedOutlastsALaterFailureOfItsInput`.

**Cost.** None.
