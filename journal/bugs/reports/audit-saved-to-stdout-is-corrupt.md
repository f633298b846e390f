# `audit --save /dev/stdout` saved no bundle

**Found** by a model that tried to break [the fix for links and pipes](audit-save-replaces-links-and-pipes.md). It exited with 0, and `--bundle` refused the file.

**Cause.** The report went to the same stream.

**Fix.** It then goes to standard error. A file that is standard error too is refused.
That earlier fix had also stopped syncing the folder after the rename, which is done again. No test shows that.

**Test.** `TestAnAuditThatIsSavedToStandardOutputHasThatToItself`.
