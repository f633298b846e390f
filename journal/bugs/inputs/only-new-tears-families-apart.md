# `--only-new` tore families apart

**Found by** a model that tested the Go client and batches. An email was sent alone and its attachment, whose text was known, ran alone, so a function that judges families gave wrong labels.

**Cause.** Each row's fate was decided without its family.

**Fix.** A family that needs a row and has a known text runs whole on the customer's machine. Its documents that have rows in an earlier batch are read beside the others, and get no second row.

**Test.** `TestALaterBatchShowsTheFunctionEachFamilyWhole`.

**Cost.** More documents run locally. A batch that leaves nothing to send is refused, with the command that gives its rows.
