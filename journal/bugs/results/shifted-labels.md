# A summary that looked like labels hid a shifted line

*This still holds.*

**Cause.** A module with `combine` and no `summarize` prints its labels and then its summary, with nothing between. If the two look alike, a line too many gave later documents each other's labels.
Such a group's documents were already run alone, but only to see that each printed something.

| option | result |
|---|---|
| refuse every such module in its trial, as a model's study proposed | it bars sound modules whose documents stand alone, and sees only the sample's labels |
| look for the shape of a shift | a family whose members all take one label has the same shape |
| **each document must have the same label alone** | chosen. It costs one more call of `combine` a group. The trial refuses a module whose sample fails, and a later group is run one by one |

A sound module of families whose summary lists its labels is now refused, since it prints what a faulty one does. `summarize` mends that.

**No fix is possible** for a line too many beside one too few, or for a stray line that passes for the summary where the group's first and last labels do not. A sound function of families prints the same bytes,
and to refuse those would leave only functions with `each`.

**Tests.** `TestASummaryThatLooksLikeLabelsHidesNoShiftedLabel`, and `TestLimitALineTooManyAndOneTooFewLookLikeAFamilysLabels`.
