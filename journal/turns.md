# Costly tests take turns

*This still holds.*

## The problem

`go test` runs as many packages at once as there are cores, and limits only the tests within each. With 17 for each package, and a dozen processes for each cluster, the suite alone took the load of 32 cores to 740. Tests then failed on time-outs, [again and again](tests-that-failed-by-chance.md).
A model's study worked out that 335 such tests, at 0.15% each, fail two runs in five.

## Options

| option | why, or why not |
|---|---|
| `-p 1`, or a lower `-parallel` | It idles the host behind tests that wait out a minute, and a plain `go test ./...` would not have it |
| move the real clusters to a soak, as the study advised | Those tests find what no other does |
| wait until the load is low | The load lags by a minute, so all would start at once |
| a turn in `long.Test` | Many parents call that and then wait for parallel subtests, with a turn that they do not use |
| **a turn for each core, taken where a rig starts its processes** | Chosen. Turns are locks on files, so all packages and all runs share them, and a killed test frees its own |

A subtest may borrow its parent's turn. Otherwise parents could hold every turn while their subtests wait for one.

With turns, the suite took 544 s, and the load peaked at 169, on a host where other work made about 40 of that. No test timed out. Tests that only compute, such as the policy's, take no turn, and make most of the rest.

## The simulator's keys

A seed fixed the faults, but not the cluster's keys or a job's secret, so each run drew other cards and lots.

| option | why, or why not |
|---|---|
| one seeded stream in place of `crypto/rand` | Each key would depend on how many nonces other goroutines had drawn by then |
| pass a reader to all that makes a key | The product would have a switch that only tests use |
| **a stream for each place in the code that reads** | Chosen. The cluster and the jobs are made in a fixed order, so a seed fixes their keys, in one build |

The order of goroutines still varies, so which owner asks first does too.

## The race detector

`go test -short ./...` took 65 s, and 460 s with `-race`, both beside other work. The first such run found no data race. It found a test that removed a folder while a ledger wrote to it, and one that was too slow under the detector.
