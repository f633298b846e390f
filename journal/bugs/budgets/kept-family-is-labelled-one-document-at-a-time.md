# A kept family was labelled one document at a time

**Found by** a model that tested the customer's commands. 599 of 600 rows were wrong, and sound.

**Cause.** This machine ran groups under the volunteers' room of 16 KiB. `MakeRoom` then ran alone those that found none, which removed the last sign.

**Fix.** `function.RunHere` encodes no result, so it has no room to pass. `MakeRoom` is gone. The same mistake was in a kept family that no group can hold, which runs in pieces: the folder now notes those, and their rows are in doubt. So are an earlier release's local records that show they were made one by one.

**Test.** `TestAGroupThatIsRunApartSaysSoInsideItsResultAlone`, `TestAKeptFamilyThatRunsInPiecesIsInDoubt` and `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`. `TestEveryCommandTellsOfAKeptDocumentThatFailed` wanted the failed document's 49 relatives to be sound, and now wants them in doubt.

**Cost.** No command gives sound rows for a kept family of over 2,048 documents or 64 MiB, unless the function declares `each`.
