# `--since` left out a rerun's kept documents

**Found by** a model that tested reruns. It gave 150 rows of 400, with exit code 0.

**Cause.** Only a first run showed its kept groups.

**Fix.** Every run does, with a problem until `finish` has run them.

**Test.** `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`.
