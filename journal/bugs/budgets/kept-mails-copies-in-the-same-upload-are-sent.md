# Copies of kept mails were sent, if they came in the same upload

**Found by** a model that tested the customer's commands. Another custodian's copies, with other headers or stamps, went to volunteers. In a later batch they were kept.

**Cause.** The copies themselves made the kept mails' phrases common, so those had no runs.

**Fix.** The kept texts are also sketched as an input of their own.

**Test.** `TestACopyInTheSameInputDoesNotMakeAKeptTextBoilerplate`.

**A regression,** which a model that tested the fix found: a disclaimer that one kept mail had kept up to 32 unrelated ones. Where more than two rows are found so, each must now have seven eighths of the text. `TestADisclaimerOfOneKeptMailKeepsNoOtherMail`.

**Cost.** One more pass over an input that keeps a family. A few other letters of a kept letter's form stay at home too, as they do in a later batch.
