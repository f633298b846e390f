# New limits alone ran the built-in classifier

**Found by** a model that tested the Go client and batches. `&Function{MemoryMiB: 128}` gave a module's job the stand-in's labels.

**Cause.** A function with no module's hash was the built-in.

**Fix.** Limits or sizes mean the job's module, and are refused if it has none.

**Test.** `TestARevisionKeepsWhatItDoesNotChange`.
