# A repeat of an old `--fresh-budget` submit that fails once sends the documents again

**Open.** Found by a model that tried to break the fixes for kept families and headings. No fix has been tried. Its script is in `internal/lab/knownbugs/testdata/client`.

`7781b03` sent a job with `--fresh-budget` and kept a family. Its `submit` is repeated as the changelog says, while the store takes no list, and exits with 5. The same command, once the store is well, exits with 0 and makes a second job. The most that an owner had read went from 56 to 98, and from 62 to 97, of 200 documents. The cap is 80.

- **Promise:** CHANGELOG: the repeat "sends nothing". A `--fresh-budget` command that has yet to complete is otherwise carried on.
- **Trigger:** An ordinary fault during the repeat.
- **Cause:** `mend` (`internal/cli/carry_on.go`) writes the roll first, and its lack is all that marks the command as a repeat (`awaitsRepeat`, d9b4710). 1aa0ee0 put a write to the store, `ShareKept`, after that. By the code, so does any failure or Ctrl-C after `furnish`.
- **Repeats:** 2 of 2. The control passed.
- **Right:** The job awaits its repeat until one has ended well.
