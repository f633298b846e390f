# A mail stayed a sound `produce` after its privileged attachment came

**Found by** a model that tested the customer's commands. A batch with `--only-new` added an attachment to each of 20 mails. `results a b` withheld the attachments and produced the mails, with exit code 0.

**Cause.** The later batch ran each family whole, and threw away the records of the members that had rows already.

**Fix.** It saves them. When batches are read together, the latest such record takes the place of a row that differs. If it is lacking, as in a folder of `c84e5ac0`, the row is `outdated` until `finish` makes it. `submit` notes which uploads have those rows, since another matter may use the same IDs.

**Test.** `TestBatchesThatAreReadTogetherHaveTheRowsOfWholeFamilies`.

**Cost.** Such a batch is compared with the earlier lists a second time. A document's row among batches can differ from that of its own job, which stays as it was, and is right for that job's input.

**Not chosen.** A second row in the later job would make `results a b` refuse every such matter, even if no record differs. A mark alone could never be mended.

## That fix gave wrong rows

**Found by** a model that tested the fix, in three ways, each with exit code 0. A later record took a row's place whatever had made it: the function that a rerun had just replaced, a function with `each`, or a call that lacked the privileged attachment. Each turned 20 of 20 right `withhold`s into `produce`.

**Cause.** The rule was "later is better". A later record is better only if the same function made it, from at least the same members.

**Fix.** That is now the rule, and the members are those of the row's own job and of each batch between. Otherwise the row is `outdated`, even if the two records agree, since neither call saw the whole family.

**Test.** `TestALaterBatchsRecordServesOnlyIfTheSameFunctionMadeItOfAllMembers`.

**Cost.** Batches under different functions exit with 7 when read together, if a family grew. So do those where a member was left out or renumbered, and only `try` gives those rows.
