# A silent change between two checks reaches results

**Open.** `TestASilentChangeReachesNoResult` shows it. No fix has been built.

Only reading the file again before each result closes the gap. `pack.HashParts` took 0.86 s for 1 GiB in memory, on one core of a busy machine. That is 4 s for a model of 5 GB, so short tasks would do little else. Checking more often only narrows the gap.

The design left to try holds finished results, off their cores, until one shared check has passed. Saved work must wait for that check too, and results would come later.
