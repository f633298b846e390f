# A mail stayed a sound `produce` after its privileged attachment came

**Found by** a model that tested the customer's commands. A batch with `--only-new` added an attachment to each of 20 mails. `results a b` withheld the attachments and produced the mails, with exit code 0.

**Cause.** The later batch ran each family whole, and threw away the records of the members that had rows already.

**Fix.** It saves them. When batches are read together, the latest such record takes the place of a row that differs. If it is lacking, as in a folder of `c84e5ac0`, the row is `outdated` until `finish` makes it. `submit` notes which uploads have those rows, since another matter may use the same IDs.

**Test.** `TestBatchesThatAreReadTogetherHaveTheRowsOfWholeFamilies`.

**Cost.** Such a batch is compared with the earlier lists a second time. A document's row among batches can differ from that of its own job, which stays as it was, and is right for that job's input.

**Not chosen.** A second row in the later job would make `results a b` refuse every such matter, even if no record differs. A mark alone could never be mended.
