# Mending a copied folder spent a second budget

**Found by** a model that tested the customer's commands.

**How it showed.** A login without the key followed the advice to submit again, and got a second job.

**Cause.** The survey examined only jobs whose lists it could read.

**Fix.** `findUnlisted` looks at the profile's folders that have no readable list. One that lacks something, or awaits its command, is completed if this command gives its very groups. Otherwise the command is refused until it has another `--name`.

**Test.** `TestNoSecondBudgetIsSpent/on_a_copied_folder`.
