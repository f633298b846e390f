# Validation

*This still holds.*

## The problem
Nothing showed that a prompt was useless. In a model's study of `525c1981`, SmolLM2-135M said Yes to 293 of 300 mails, and the audit said VERIFIED.

| on 60 mails, with keywords as the truth | found, of 30 | false, of 30 | AUC |
|---|---|---|---|
| 1.7B, "Is this responsive?" | 24 | 19 | 0.58 |
| 1.7B, in plain words | 29 | 7 | 0.98 |
| 360M, the docs' example, in plain words | 28 | 24 | 0.68 |

## Choices
| question | choice | against |
|---|---|---|
| the interval | Clopper and Pearson's, from gonum's incomplete beta function. It is within 1e-9 of SciPy's from 1 to 3 million documents | Wilson's is narrower, and can cover less than 95% near 0, where elusion lies |
| the sample | the lowest hashes of the seed and each ID | a shuffle of rows changes with the file's order, and cannot be enlarged |
| a row with no label | in no rate, and counted | as a miss it would blame the prompt for an unreadable file, which nobody discards unread |
| where the truth is | any table with IDs, read on this machine | keeping it in the job's folder would need it before the job, and coding comes after |

The cutoff is rounded down to six digits before it is measured, so the figures are those of the number that is shown. A truth that is none of the labels is refused before any document runs, since `try` may take an hour.
