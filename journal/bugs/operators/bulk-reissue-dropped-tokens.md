# A bulk reissue dropped tokens

**Found by** a model that followed up leads in operators' commands. With one malformed name among 200, `owners reissue` exited with 2. Up to 31 owners had lost their invitations, and their new ones were printed nowhere.

**Cause.** Names were first checked by the ledger. Any such error cancelled the other calls under way, which had been committed, and a token was kept only after a call that succeeded. An interrupt and exit code 5 took the same path.

**Fix.** Every command that takes a list checks the form of all names first. After a failure no further call begins, and those under way are not cancelled. A token is dropped only on the directory's own refusal. Any other is printed, marked `unconfirmed` if its call failed, and the error names those. That account is in the error, since notes are not shown under `--json`.
A reissue that meets a conflict looks again once, as the change that came between may be that of a try which had given up.

**Kept.** An unknown name, or an invitation that is in use, is reported and does not stop the others. That is how a list whose tokens were lost is reissued when some have joined.

**Tests.** `TestABulkReissueReturnsEveryTokenThatMayBeInForce`, `TestAReissueGoesOnAfterAnEarlierTryThatCommitsLate` and `TestALongListIsCheckedFirstAndTakesEffectWhole`.
