# Killed workers left folders of machine code

A model that read the code gave the lead.

**How it showed.** By a unit test, a `capline-code-*` folder that its program had not removed stayed for good.

**Cause.** Only its maker removed it.

**Fix.** Each program removes those that are a day old, when it first makes one.

**Test.** `TestTheCodeThatAKilledProgramLeftIsRemoved`.

**Cost.** One listing of the temporary folder for each program.
