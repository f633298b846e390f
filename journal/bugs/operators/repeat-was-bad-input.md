# A repeat after exit code 5 was called bad input

**Found by** a model that followed up leads in operators' commands, for `owners untag` and `cluster remove-placer`. `remove-mirror` and `forget` had the same fault, by their code.

**Cause.** The first try had taken effect. The repeat found no such tag or address, which is also what a misspelling finds.

**Fix.** The directory remembers each tag that has lost its last holder, and `untag` refuses only one that nobody ever had, before it changes anything. The three `cluster` commands note in the profile what they are about to remove, and drop the note when they have said that it is done.

**Rejected.** Taking every absent address for done: a mistyped one would seem removed. Keeping removed addresses in the layout: that is sent to every server, and `forget` is not in it.

**Cost.** The directory's snapshot gains `retired_tags`. A restore knows only those of its backup and of the owners whom it takes tags from. A repeat of those `cluster` commands from another profile is refused as before.

**Tests.** `TestARepeatFinishesWhatACommandLeftUnconfirmed` repeats each command after its answer was lost. `TestEveryCommandIsRepeatedOrSaysWhyNot` fails for a command that is not in its table. `TestATagThatItsLastHolderLostIsNoMisspelling`.

**Its script.** That for `remove-placer` failed the writes to `register/`, which nothing writes any more. With every write failing in their place, it shows the bug before the fix and not after.
