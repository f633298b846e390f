# A trial could compare nothing

*This still holds.*

**Cause.** A rerun had only the sample in its first job's folder, and older folders have none.

**Fix.** The rerun reads the first pack back, and keeps a sample of it. With no sample at all, as when every group is over 8 MiB, a few made-up words are compared.

**No fix is possible** where the interpreter finishes nothing: a sound module and a wrongly compiled one both show no difference. To refuse them would bar every large model.

**Tests.** `TestAModuleIsComparedEvenWithNoSample`, and `TestLimitATrialCannotTellWhatTheInterpreterNeverReaches`. The tests of `cmd/capline` that removed a sample expected "not checked", and now expect a comparison.
