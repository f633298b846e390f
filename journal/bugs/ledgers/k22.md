# K22: forged packs, a forging keeper and an expired placer's key (no promise broken)

**Found** in the project's own records. A model compared each case with the promises and the existing tests, and changed nothing.

| case | what the documents say | what a test shows |
|---|---|---|
| a placer cannot see that a pack with right checksums is forged | whoever can write to the store may spoil an upload, which stops that job with a clear error | `TestASoundJobFinishesAtItsUsualLimitBesideEachKindOfBadOne`: groups under the wrong secret are stored, that job's status says that machines cannot open its input, and another job finishes |
| a forging keeper returns on another port | it is then trusted again | `TestAForgedRecordIsLentOnceToEachMachine`: jobs finish beside eight forgers. None of them changes its port |
| machines and customers accept an expired placer's key | a placer has the same powers as the network, which needs no key | `TestAMachineWhoseClockIsWrongStillConnectsButAServerDoesNot`: servers refuse an expired certificate. `TestADishonestPlacerGetsNoKeyPassesNoForgeryAndShiftsNoCharge`: even a valid one opens nothing |
