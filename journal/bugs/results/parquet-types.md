# Two Parquet files of one job had different types

*This still holds.*

**Cause.** Modules declare no types, so each file took its own from its rows. A file with no rows had null fields, and one whose scores were all 0 or 1 had integers.

| option | result |
|---|---|
| let modules declare types | it helps no module that exists |
| every number a `float64` | counts change type, large integers lose digits, and an empty file still has no type |
| keep the first file's types in the job's folder, as a model's study proposed | the first file is often empty. And a reader who starts again would change another reader's types |
| **the cursor carries them, and the function's examples help to choose them** | chosen. Nothing is stored, and a folder that can only be read works |

The first file of a series, and any file with no result, also runs the function on the job's sample for up to two seconds. If there is no result and no group finishes, it waits for a few words.
A later value that does not fit is refused by name, and a read from `start` then takes it in.

**Tests.** `TestFilesOfOneSeriesHaveTheSameTypes`, `TestAValueThatEarlierFilesCouldNotHoldIsNamed` and `TestAJobsParquetFilesHaveItsTypesBeforeAnyResult`.
