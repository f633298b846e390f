# A kept family's new members were sent once `17.0` became `17`

**Found by** a model that tested the customer's commands.

**How it showed.** Two owners were given all ten new members.

**Cause.** Kept families were known by the bytes of one name in the job's folder, while grouping goes by `nameHash` and by parents.

**Fix.** The sealed list has keyed hashes of all that would join a row to the family: each member's cell, each member's ID as a parent, and a name that no member has as an ID. So a colleague needs no folder.

**Test.** `TestAKeptFamilyStaysKept/by_its_number`, `/by_any_parent` and `/if_an_older_list_lacks_its_name`.

**Cost.** If an earlier release's job kept something and the profile lacks its folder, every input with a family column needs `--other-matter` or `--send-kept` for that job.
