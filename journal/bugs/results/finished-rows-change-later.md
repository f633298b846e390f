# Rows that `finish` gave were replaced later

**Found by** a model that tested the customer's commands. A held job went on after `finish --function`, and all 100 rows went back to the old function's.

**Cause.** A group's result was chosen by its count of labels, and the cluster's won a tie.

**Fix.** A row is chosen by document, and of two sound ones the older stands. `finish` saves only the labels that were lacking, and notes which later runs had a result already.

**Test.** `TestFinishRunsTheModuleThatItIsGivenAndItsRowsStay`, `TestASoundRowStaysWhateverRunsLater`.

**Cost.** A group's rows may come from different modules, which `--with function` shows.
