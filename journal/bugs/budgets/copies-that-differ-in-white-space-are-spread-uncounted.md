# Copies that differ in white space were spread, and not counted

**Found by** a model that tested the customer's commands.

**How it showed.** One letter, wrapped at 40 widths, went to 7 or 8 owners of 8.

**Cause.** Grouping took texts for copies only if no more than their line ends differed.

**Fix.** It goes by the letters that the record goes by. A job that an earlier release grouped is still recognised, by trying its rule second.

**Test.** `TestCopiesThatDifferInWhiteSpaceOrCaseAreCounted`.

**Cost.** One more pass over the input, in `plan` too. Copies with different stamps are still apart: `stamped-copies-are-spread-uncounted`.
