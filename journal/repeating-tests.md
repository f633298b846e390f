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

RUNS
