# A new text of very few words counted as sent

*This still holds.*

Of 18 batches of 6,000 texts, each drawn from 13 words, about two were refused for one text. Such a text's body is only the few words that happen to be rare, and among 600 million pairs those come again.
[The rule](../../sent-before.md) took a short body as weak in a row with many stray hits. But such texts are mostly listed by long runs, which are seldom hit.

**The first fix was wrong.** It took a short body as weak in any row of at most 20 different words. That ended the refusals, and let a lone changed copy of such a text pass in any input, with a second budget. Its test demanded just that.

Chance depends on the input, and not on the row. So the sample now counts the texts that have each word, and shared words are weak evidence only if their surprise is under that of one pair of a row and a listed text, plus 12 bits. Both special cases went.

| rule | false alarms, in runs of `TestMeasureNotes` | cost or gain in recall |
|---|---|---|
| none | 5 in 4 runs | |
| the input's vocabulary, with 12 bits: chosen | 1 in 5 | none lost. SpamAssassin with 5% edited, among new mail: 97.1 → 99.5%. New Enron mail that counts as sent: 3.85 → 4.07% |
| with 20 bits | 1 in 3, on the same split | short texts cut to half, among new ones: 6.7 → 5.2% |
| only for bodies of 32 letters or more | not run again | Enron quoted in a reply: 89.5 → 77.9%, since a narrower body then gave no evidence at all |

The alarm that is left, on the split `d`, has another cause. A sketch has 32 bits of its ID, so one pair in four billion has the same, and there the two were also alike. It errs on the safe side.
