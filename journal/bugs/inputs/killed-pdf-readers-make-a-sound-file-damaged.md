# Killed readers made a sound PDF damaged

A model that tested clients found this before any release had it. All `capline-pdf` processes were killed at once, and one sound file got a row that called it damaged.

**Cause.** The second try took an idle process, which had died too, and two deaths were blamed on the file.

**Fix.** The second try starts a new process, also if the first could not start. Only a process that exits by itself is blamed on the file. If both are killed, the command fails and says so, and a repeat gets the right rows.

The test is `TestReadersThatWereKilledTogetherAreNoFaultOfAFile`.
