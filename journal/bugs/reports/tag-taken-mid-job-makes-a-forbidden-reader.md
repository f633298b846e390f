# A tag that a part of an owner lost during a job made a false finding

- **Found by:** a model that tested the fix for retired tags.
- **Showed:** One enrollment lost a job's tag after the last key had left, and was merged with another that kept it. The job reported a forbidden reader for good.
- **Cause:** The directory judged the merge by tags alone, and does not know when a key left.
- **Fix:** The job dates each loss of a required tag, and from the first loss on each enrollment's last key (`kernel/tag_dates.go`). A merge is no finding if every enrollment lost the tags only after the last key to any of them, or has them still. The end of the job dates all who hold them, so an archive and a deleted rerun's handout answer alike. Only a new command dates anything, so earlier logs replay as they ran.
- **Options that lost:** Asking the shard before the merge would miss a key that leaves between the answer and the merge. Having the directory send the version of the loss needs that stored with every merge, and a table of versions in the job as well.
- **A wrong guess:** I first dated charges, which needed no state on the hot path. But a key whose reply was lost leaves only when it is sent again, perhaps after the loss. So every grant is dated.
- **Cost:** 60 lines of the kernel, and one comparison for each grant. A job during which a tag is lost keeps up to 8 bytes for each enrollment. Snapshots and archives have version 5, and handouts 2.
- **Tests:** `TestAMergeFindsOnlyAKeyThatLeftWhileAPartOfTheOwnerLackedATag`, `TestATagThatOneLosesAfterTheLastKeyMakesNoFinding` and `TestADeletedRerunKnowsWhetherAKeyLeftAfterATagWasLost`.
- **Checkers:** Three demanded the false finding, and were ported to the new rule, each from its own record of the keys that left. `lab/hostile` is still exact both ways. `lab/independent` and the recorder's `readers.py` now demand a finding if an enrollment surely lacked a tag ever since the owner's last key.
- **What stays:** An earlier release dated nothing, so a loss under it still makes a finding. So does an enrollment that got the tag only after the job had ended, beside one that lost it during the job.
