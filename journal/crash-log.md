# A crash prints where it was, and no value

*This still holds.*

**Problem.** On a panic or SIGQUIT Go prints each call's first ten words of arguments. A ledger that held a submit printed the first ten bytes of the job's secret to its log. Logs are shipped and pasted into reports.

| option | verdict |
|---|---|
| pass every secret by pointer, as a model's study proposed | Not enough. In place of a dead argument Go prints whatever an earlier call left in that word. The case `stale` of `TestACrashShowsWhereItWasAndNoValue` passes its secret only by pointer, and Go prints 8 bytes of it. The goroutine profile had shown the same on a real ledger, in a frame of the standard library. Hashes and ciphers also return keys by value. It would have changed about 30 files |
| `debug.SetTraceback("none")` | It cannot go below the environment's level |
| start again with `GOTRACEBACK=none` | A crash leaves no trace. And by the runtime's code a failure of its own, such as running out of memory, prints stacks at any level |
| `debug.SetCrashOutput` to a file that the next start scrubs | Secrets on the disk, and it only adds a copy: standard error still gets the original |
| **descriptor 2 leads to a second process, which takes the values out** | Chosen. It rests on no rule for other code to keep. It also covers registers and the runtime's dumps of memory |

`os.Stderr` is a copy of the old descriptor, so logs take no detour and keep their order. Go's HTTP server recovers from a handler's panic and logs the stack itself, so the logger scrubs that with the same function.

**What I had not thought of at first.**

- A command may be told to write to `/dev/stderr`, which is now the filter. So it changes nothing before the first line of a crash.
- The end of a container's first process kills the filter. There the pipe holds one write, so the filter is never more than that behind. I kept this to process 1, since a dump of many goroutines is hundreds of writes for each.
- Ctrl-\ and systemd signal the filter too, so it ends only with its input.

**Costs.** One more process, with 1.8 MB of its own memory. `capline --version` took 29 to 35 ms against 24 to 26 ms, in three turns of 40 runs on a busy host. A command whose standard error is a closed pipe now carries on, where SIGPIPE ended it.

**What stays.** A Go program that imports `client` prints its own crashes as Go does, with its tokens and job secrets among the values. The filter has run only on Linux.
