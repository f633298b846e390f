# A file is replaced by record, and never by its looks

*This still holds.*

**Problem.** `-o` replaced any file that looked like results, a report or a placeholder. Five fixes had grown that judgement to 400 lines, and it still lost
an input such as `{"id","label","tweet"}`, which is the same bytes as another function's results. It also ran only at the start, so a file that was saved during `results --wait` was lost.

| option | what it loses or costs |
|---|---|
| judge the contents, as before | inputs that look like results, and results that someone has corrected |
| never replace without a flag | every script that writes `labels.csv` twice needs the flag, which then guards nothing |
| record the path, or its size and time | a file that was put there since, or an edit that keeps both |
| **record the hash of the place and the bytes** | reading the new file once more, and the old one twice |

**Decision.** The last. A record is an empty file in the profile's `.written`, made before the rename, so a crash leaves no output without one. The check runs at the start, to fail
early, and again after the staged file is synced. `--overwrite` lifts it, but not for a file that the command reads, nor for a profile's tokens and secrets.
An empty file is replaced, since `mktemp` makes one and nothing is lost. The folder is hidden so that `try` on a folder above the profile does not take records for documents.

**Found on the way.** `-o /dev/stdout >> log` opened the file again, and emptied it. An output that is the command's own stream is now written to that stream.

**Costs.**
- Results of an earlier release or a colleague need `--overwrite` once, and always in a profile that cannot be written.
- Records are never removed. Removing the old one after a rename would make two commands that write one path refuse each other.
- A refusal at the rename discards the new rows. That costs `results` a download, and `try` its run.
- No portable call checks and renames at once, so a file that appears between the two calls is still lost.
- `results --overwrite` does replace the job's input, which that command does not read. The list of places where `submit` had read it is gone.
