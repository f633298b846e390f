# `--since --json` gave no cursor without `-o`

**Found by** a model that tested the customer's commands.

**Cause.** The cursor was in a note, and `--json` silences those.

**Fix.** It is a line of JSON on standard error.

**Test.** `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead` follows it.
