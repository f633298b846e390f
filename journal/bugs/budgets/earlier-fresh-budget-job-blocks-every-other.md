# A `--fresh-budget` job of `7781b03` blocked every later one that shared a document

**Found by** CI: `TestWhatEachReleaseStoredOpensWhole` exited with 6 for a submit of 20 of a job's 60 documents, under another cap and name.

**Cause.** That release wrote no receipts, so each of its jobs counted as awaiting its command for ever. Its only sign of success is the folder's `settled`: until then a repeat carried the job on, and after that every command got a further budget, as its docs say.

**Fix.** An upload that it left unfinished still holds back any command. One that it completed holds back only a command that can be its own, which the changelog asks to repeat: the same name, terms and weight, and an input that can be the same.
That is one with no further document and most of the job's, since that release made false rows and sent Capline's own files, or a file with most of them and further rows that is no newer than the job, since it also lost rows. A repeat that some reading recognises gets its job, as before.

**Wrong guess.** Going by the flags alone. A nightly script has the same flags, and an export that grows.

**Left,** as `fresh-budget-repeat-with-lost-rows`. A file of which that release lost rows gets a further budget if it was written again since, or is piped, and `--fresh-budget` is given. `7781b03` gave one too.
That is what the flag asks for if the first command succeeded. But it may have failed after its upload, as when `--wait` ran out, and then this is its repeat. The folder is the same either way, and the input has all the job's rows and some more, just as a grown export has.
Refusing both was this bug. Telling them apart takes [that release's whole parser](../store/one-reread-document-strands-old-upload.md). `TestKnownAFailedCommandOfTheLastReleaseThatLostRowsGetsAFurtherBudget` is expected to fail.

**Test.** `TestAJobThatTheLastReleaseUploadedHoldsBackOnlyItsOwnCommand`.
