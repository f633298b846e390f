# A sent family whose lines passed 16 KiB was labelled one by one

**Found by** a model that tested the customer's commands. 399 of 400 rows were wrong, and sound.

**Cause.** A call whose output had no room was treated like a crash, and left no trace.

**Fix.** It gets [the mark](family-over-the-memory-limit-is-labelled-apart.md), and `finish` runs the family whole. Keeping those of the whole call's records that fit was not tried: a module's summary would then cover records that the result lacks.

**Test.** `TestAGroupThatIsRunApartSaysSoInsideItsResultAlone` and `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`.
