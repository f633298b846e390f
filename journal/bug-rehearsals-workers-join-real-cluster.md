# A rehearsal's workers move to the real cluster's added placers

**Found by** a model that tested restores. Of twelve workers, one or two enrolled in the real cluster, and four to six exited on its refusal.

**Cause.** A rehearsal inherits the added placers. A worker takes them from a heartbeat, and does not check where they lead as [a caller does](bug-rehearsal-reaches-real-cluster-by-added-placer.md).
`invite` without `--addr` writes them into new tokens too. An invitation from before the backup is good in both clusters.

**Open.** Nothing was tried. The check needs the incarnation in the workers' protocol.

**Test.** The script of this name in `internal/lab/knownbugs`, which is expected to fail.
