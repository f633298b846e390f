# An object is made by a conditional write

*This still holds.*

**Problem.** `-o s3://...` and `--model s3://...` were refused. A container has no disk that lasts, so its rows had nowhere to go. [The rule for files](output-files.md) had to hold there too, and a bucket has more writers than a folder.

| choice | the other way | why |
|---|---|---|
| parts of 16 MiB are sent while the rows are made, four at a time | a scratch file, and the library's upload | rows need not fit on a disk. An unfinished upload is no object, so nothing is staged or renamed |
| the last request has `If-None-Match: *`, or `If-Match` with the tag that was just seen | look, and then write | of two writers that both saw nothing, the later would win in silence. A store that ignores conditions is left with that look |
| the profile records the store's tag | a hash of the bytes, as for files | checking that would download the object. The tag is known only afterwards, so a crash just then costs an `--overwrite` |
| each write has a random mark in its metadata | take a refusal at its word | a write whose answer was lost would refuse its own object |
| a key that looks free is tried with an empty upload at the start | only look | Amazon says 403 both of a wrong key and of a missing object, and `--wait` may take hours |
| a model goes to the user's cache, by its place and tag | a nameless scratch file, as for documents | it is no secret, and the sandbox opens it by its path |

On SeaweedFS 4.18, on four shared cores of a busy host, one run each: 200,000 rows (23 MB) took 1.6 s to a file, 1.6 s to a new object and 1.8 s over an earlier one, with 70 MiB more.
`try` on one document with a model of 95 MB took 0.64 s from a file, 0.65 s from the cache, and 0.8 to 1.4 s if it fetched the model. A first fetch once took 7.4 s, just after the store had run out of volumes.
None of it has run against Amazon itself.

The test's own read of an object in parts once broke off, 5 s after SeaweedFS had started, where it usually takes 15 s to accept a second write. That did not recur in 40 runs, nor in 116 further writes, so it is not shown
that the store was merely not ready. The test now reads again, as the command does, and still fails on an object that stays damaged.
