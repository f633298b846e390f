# An invite exited with 2 after making accounts

**Found by** two models that tested operators' commands. With a bad 6,001st name, `invite` made 5,000 accounts with no tag. With 17 tags it made them all. Both exited with 2, and the mended command was refused for its names that were taken.

**Cause.** The ledger saw a name only in its own call, and the tags only in a further call after the last.

**Fix.** Names and tags are checked before any call, and a list of several calls is then checked whole against the directory. Owners are made with their tags, in the same command, which no longer waits for shards: an owner whose tag a shard has yet to hear of only gets no key.
A list cannot be one entry, since each name has a hash. So a failure part way prints every token that may have been made, and says which names are invited, perhaps invited and not. The profile then keeps those tokens' hashes. By them a repeat knows its own accounts, leaves them as they are, and makes the rest.

**Rejected.** Passing over any name that is taken: a second Alice would seem to be invited. Sending an unconfirmed token's hash again: a repeat with `> FILE` has just emptied the only copy of that token.

**Cost.** A list of several calls takes one more, and one empty entry, for each. A repeat from another profile is still refused.

**Tests.** `TestALongInviteIsCheckedWholeBeforeItsFirstAccount`, `TestARepeatedInviteFinishesTheListAndReplacesNoToken`, `TestOwnersAreMadeWithTheirTagsWhichNoReplayGivesBack` and `TestALongListIsCheckedFirstAndTakesEffectWhole`.
