# After two restores, a colleague sends the family that 7781b03 kept

**Open.** Found by a model that tried to break the fixes for kept families and headings. No fix has been tried. Its script is in `internal/lab/knownbugs/testdata/client`.

A job of `7781b03` keeps a family. The cluster is upgraded and restored, and the job's `submit` is repeated as the changelog advises. After a second restore a colleague sends the next batch, and 2 owners are given all 100 documents of the family, with no word. With `--deleted` the job is deleted before the second restore, and then not even a `submit` from its own profile mends the record.

- **Promise:** CHANGELOG: the repeat "puts them on record for every profile". docs/customer.md: "none of it", "Later batches keep it too".
- **Trigger:** One restore between the job and its repeat, and another after the repeat.
- **Cause:** 1aa0ee0 is incomplete. `ShareKept` (`internal/customer/sent/cluster.go`) looks only under the incarnation that stored the job's own list and under the current one. `putList` stored the kept list under the one between. A missing part counts as "kept nothing", and the list of a job that is `Gone` is not published again.
- **Repeats:** 2 of 2, and 1 of 1 with `--deleted`. The control, without the second restore, passed. So did a single restore after the repeat.
- **Right:** The family stays on the colleague's machine.
