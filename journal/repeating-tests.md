# Making a run of the tests repeat, and a rare failure common

*This still holds.*

**The problem.** Four runs of CI in a row each failed on a different test, by chance. A second run repeated little, since Go cached its passes.
The tests of real clusters were the likeliest to fail, and the hardest to repeat: each process linked `capline` again, for 6 s.

## What changed

| change | why |
|---|---|
| Every `go test` in CI has `-count=1` | A cached pass shows nothing |
| CI pins what it takes from conda-forge and PyPI | A new linter or library could fail a commit that had passed. Debian's packages follow the host's release, and are not pinned |
| A missing earlier release fails in CI | Its tests were skipped in silence |
| `internal/lab/built` takes programs and modules from Go's build cache | `go run` keeps what it links there, and `-exec=cp` copies it out. A folder of our own would need its own locks and cleaning. The cache grows by a program for each version of the source |
| `internal/lab/remains` keeps a failed test's folders | The logs, profiles and keys of a rare failure are all that there is |
| `scripts/force` keeps the forced orders | [They had shown the largest class of failures](races-in-tests-of-real-clusters.md), and had been thrown away |

`scripts/force` changes a clone, and not an overlay, since an overlay names absolute paths and is lost on any tool that clones again.

## Runs

Repeats gave each run its own network and `/tmp`, on ten cores of a busy host. The first pass over all 3,000 tests takes longer than 20 minutes there, so the wide runs reached most tests only once.

| what was repeated | minutes | runs | tests | failures |
|---|---|---|---|---|
| five tests that were new or had failed by chance | 8 | 921 | 5 | 0 |
| the new tests of restores | 1 | 400 | 4 | 0 |
| every package, as far as `internal/lab` | 20 | 1,096 | 1,096 | 3 |
| the simulator, ledgers, placers and protocols | 13 | 1,243 | 1,243 | 0 |
| the tests that came with the fixes | 8 | 9,926 | 126 | 0 |
| the costliest of those and the last to change, on all 32 cores | 3 | 290 | 15 | 0 |
| the test that then failed in CI, unchanged | 2 | 146 | 1 | 0 |

None of the three was by chance. One lacked Prometheus on its path. One had a relay that did not know the new packed replies, and one passed `internal/lab/remains` a wrapper that cannot be a map's key. The last two are mended.
No wide run has had `-race`, and the forced orders have run on only a few tests.

| full CI on | verdict | why |
|---|---|---|
| `3a17a6a9` | failed after 1,976 s | Ten tests of real clusters failed at loads of up to 580, with other work on the host. Nine ran out of time, and one got no job from its `submit`. All passed on `32911eed` |
| `786aadf9` | stopped after 158 s | A test was known to fail. It waited for a whole cluster while the store's `jobs` folder was blocked, which placers now report |
| `32911eed` | failed after 1,145 s | [One test of the ledgers' copies](bugs/tests/a-restarted-ledger-finished-the-write-that-a-test-refused.md), by chance |
| `546b895d` | failed after 696 s | [A test with barely enough owners](bugs/tests/no-owner-was-left-to-confirm-a-failure.md), by chance |
| `ed68298c` | failed after 680 s | [A page that outlasted its test](bugs/tests/a-page-asked-a-console-that-had-stopped.md), by chance |
| `6b638545` | failed after 762 s | The test of yielding waited for a frozen sandbox, and saw none running and none frozen. Its worker had ended its rest after a second, and we infer that the task then finished. It had failed with the same words on `3a17a6a9`, where we took that for a time-out. Whether the product or the test is wrong is not known, so the test is unchanged, and this is a known issue |
