# `results -o` replaced a shard in the job's own folder

**Found by** a model that tested the fix for [results refused over their own file](results-refused-over-their-own-file.md). `results set -o data/test.jsonl` put labels in place of the texts, with exit 0.

**Cause.** That fix took a folder's file for input only if its path was a document's ID. A shard's documents have IDs of their own.

**Fix.** A file that is named as a shard, and was there when `submit` read the folder, is input too, unless it is hidden or `submit` left it out. The job's folder now notes what was left out, in `input-left-out`.

**Test.** `TestAShardOfTheJobsFolderIsNotReplacedThoughResultsBesideItAre`.
