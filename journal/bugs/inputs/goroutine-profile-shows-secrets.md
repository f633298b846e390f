# The goroutine profile showed parts of secrets

- **Found by** `TestProfilesMetricsAndLogsHoldNoSecret`, in a whole run on a very busy host. It looked like one more test that fails by chance, and was right.
- **Showed:** `/debug/pprof/goroutine?debug=2`, which needs no login, prints each call's arguments. Polling it during one submit gave 10 bytes of the job's secret. It also gave 10 bytes of the cluster's, and 8 more of those from a stale word of the stack.
- **Cause:** Secrets are arrays, passed by value. The test asked once, at a moment when such a call is rarely under way.
- **Fix:** The monitor gives stacks without arguments, whatever is asked. Passing pointers would not do: Go also prints stale words, and the 8 bytes stood as a slice's capacity in the standard library.
- **Test:** `TestAServersStacksShowNoSecret` holds a submit at the store, and demands that its stack be there, without the secret.
- **Cost:** The profile no longer says how long each goroutine has waited.

## Still open: `crash-prints-part-of-a-secret`

A panic or SIGQUIT prints the same arguments to the log, as `TestACrashPrintsNoSecret` shows. `debug.SetTraceback` cannot go below the environment's level, so the program cannot turn that off for itself. Starting again with `GOTRACEBACK=none` would leave a crash with no trace at all.
