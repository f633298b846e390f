# K19: a placer that hides other owners chooses the readers

**Found** in the project's own records. **Open.**

A shard cannot tell an owner who is hidden from one who is away, and a job must finish without those who are away. So whoever carries all messages can wait out the rest. The audit shows who was passed over.
Drawing again sooner in a stalled job makes this quicker for such a placer, and no likelier.

**Test.** `TestKnownAPlacerThatHidesOtherOwnersChoosesTheReaders`, expected to fail.
