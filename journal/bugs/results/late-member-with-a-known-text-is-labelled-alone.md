# A late member with a known text was labelled without its family

**Found by** a model that tested the customer's commands. A privileged mail's late attachment was a sound `produce`, since an earlier batch had its text as a loose file. So was a corrected member.

**Cause.** A family was checked for missing members only if it had a new text.

**Fix.** It is checked if any member is yet to get a row.

**Test.** `TestNewMembersAreNotRunWithAPartOfTheirFamilyInAnyProfile`.

**Cost.** Under a function without `each`, a batch of corrected texts needs their families. If the parent had been alone, the known text may be its own under a new ID, so that stays in `numbered-familys-new-members-look-sound`.
