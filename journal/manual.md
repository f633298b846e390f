# A manual by task

*This still holds.*

## The problem

Each fix had added its sentence. At `7b6c3263`, `docs/` had 29 pages and 77,000 words by `wc -w`, and an operator with a failure had six pages to search. A model's study proposed 34,000 words for the whole manual, ordered by task.

## The choice

| what | where it went | why |
|---|---|---|
| promises, assumptions and limits of the model | all stayed in the guarantees | They are what a customer relies on. With the audit that page has 6,700 words, where the study proposed 3,500 |
| failures that need an operator | one table of symptoms, in the page on recovery | The reader starts from what `cluster status` says |
| thresholds of what mends itself: handovers, credit, hedged requests, caches, the scheduler's finer cases | only in the code, beside their reasons | Nobody can act on them, and a second copy goes stale. The scheduler's page names the file for each rule |
| flags, and refusals whose message names the remedy | the command's help and messages | |
| the drill file's fields and output | `drills/README.md`, with its 3,800 words nearly unchanged | Few comments in the code define them, and only whoever writes a drill needs them. That moved words, and saved none |

## What went wrong

Each half was written by one model, and another compared it with the old pages. Shortening had done harm in both halves:

- Two rows of the threat model lost a condition, and so promised more than before.
- The worked example gave a converted model four readers a group. It has no `combine`, so it has two, as `capline plan` showed.
- About twenty limits and steps were lost, such as backing up the folder `sent`.

The rewrite also found a figure that overstated. The old table said that all "misread" copies are known, which held for a wrong encoding. With 2% of letters misread, [the measurement](sent-before.md) has 88 and 94% among new mail.

Tests check the pages' links to files and their commands' flags. None checks a link to a heading, or a figure.
