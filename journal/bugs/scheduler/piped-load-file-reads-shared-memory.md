# A piped load file could name files in /dev/shm

**Found by** a model that tested input files. A path `shm/...` in a file on standard input was sent to volunteers.

**Cause.** The folder of `/dev/stdin` is `/dev`, which was taken for the delivery's own.

**Fix.** An input has a folder only if it is an ordinary file whose name lies outside `/dev`, `/dev/fd` and `/proc`. Otherwise paths need `--root`. That covers `< file`, and a named pipe in a shared folder.

**Test.** `TestAPipedInputHasNoFolder`.
