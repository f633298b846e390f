# A summary that looks like labels hid a missing line

**Found by** a model that tested the earlier fixes. The summary's first line became the last document's label.

**Cause.** The output alone is that of a sound module.

**Fix.** If `combine` gives the last label back as a summary, each document is also run alone. One that gets no output at all makes the group's output bad.

**Test.** `TestASummaryThatLooksLikeLabelsHidesNoMissingLine`.

**Cost.** One more `combine` for each group of a module with no `summarize`, and twice the work for those whose labels are summaries.

**Still open** for a line too many. Even for one document, `a x a x` is both a label too many and a sound label with a summary of three lines.
