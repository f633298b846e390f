# A batch of only new rows sent new members of a kept family

**Found by** a model that tested batches. Two owners were given all 50.

**Cause.** A family was known only by a known text in the same input.

**Fix.** It is also known by its name, if it was over the cap's share of the job that kept it. Only that job's folder has the name, since the lists hold none.

**Cost.** A family of that name in another matter is kept too, with a note. `submit` reads the names of each job that kept so many documents.

**Test.** `TestAKeptFamilyIsKeptUnderOtherIDsAndByItsName`.
