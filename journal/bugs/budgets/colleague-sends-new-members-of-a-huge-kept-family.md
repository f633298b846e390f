# A colleague sent new members of a huge kept family

**Found by** a model that tested the customer's commands.

**How it showed.** With `--only-new --large-families split`, all 30 new members of a kept family of 2,100 were sent.

**Cause.** New members were known only by the names in the first job's folder.

**Fix.** The list has the names. A family that has a kept row is also withheld whole, under any name, unless that job kept only known copies.

**Test.** `TestAKeptFamilyStaysKept/under_another_name`.
