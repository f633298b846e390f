# A killed sandbox was taken for a function's bad output

- **Found by:** a model that tested volunteers' tasks.
- **Showed:** A function had `combine` and no `summarize`. Both owners' sandboxes were killed while the worker asked `combine` where the summary begins. They agreed on rows that were made one by one, which `try` does not give.
- **Cause:** `checkByCombine` kept the machine's failure in a variable beside its answers. `isForeign` took any error for the module's refusal, and one way out did not look at the variable.
- **Fix:** The variable is gone. `tryCombine` returns the module's refusal and the machine's failure apart, and every caller stops at the second.
- **The same kind:** Every other call of a module was read, and is tried by the first test. One more case was found by reading: if the system refused the compiler pages for its code, the worker reported that the function had crashed. That is now the sandbox's failure. A killed tensor host or GPU process was already handled rightly.
- **The script:** It watched one count of bytes for all of a worker's children, and a worker now has one beside its sandbox. It was changed to keep a count for each, with the same kills and the same verdict.
- **Cost:** None. Where no machine fails the verdicts are as before, so no format changes.
- **Tests:** `TestAMachinesFailureInAnyCallIsNeverAResult` fails each call of every use of three modules in turn, in every format and in four ways. `TestAProcessThatIsKilledAtAnyRequestIsNeverTheModulesFault` kills real sandboxes and tensor hosts at each request, and `TestAProcessThatIsKilledInAnyOfTheDriversFunctionsGivesNoWrongNumbers` the GPU's process, on the simulated driver. Those two passed before the fix too. `TestPagesThatTheSystemRefusesTheCompilerAreNotTheModulesFault` tests only how the error is sorted.
