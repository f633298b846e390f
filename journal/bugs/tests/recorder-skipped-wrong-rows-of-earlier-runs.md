# The recorder did not judge wrong rows that a rerun took from an earlier run

**Found by** the second checker, on seeds 9301, 9303 and 9304: `Since` seemed to give a wrong label of a group that nobody had been dealt.

**Cause.** The recorder noted such a row under the job that was read, and not under the run that made it. In each case a league had made the row in an earlier run, so the product was right. Our own checker had said nothing, since it skipped any row whose sealed result it had not seen.

**Fix.** The row has its own run, and the checker asks for a quorum of liars among the group's readers even if the result was never read.

**Test.** The plant `wrong_label_of_an_unread_result`.

**Two rules had fallen behind the manual.** Seed 9301 failed since an audit exited with 7 after a restore had cut short a run that required a tag, as the manual says it must. That code passes only then (`readers_lost_without_a_restore`). And a tag that is retired after a job's end makes no finding, which is now checked both ways (`retired_tag_makes_a_finding`). That an old store stops a customer only once was not checked at all (`stopped_twice`).

**Plants.** `lost_tags` spoilt only the last list, which a restore may have left with no sure tag. `muster_ends_early` needed a shard that happened to have enough witnesses, and now brings its own.

**The second checker** predates three rules, and so objects to tags that a proved rollback voids, to that exit code, and to `rolled_back` more than a minute after a rewind.
