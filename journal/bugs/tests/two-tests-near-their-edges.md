# Two tests failed by chance after the new lists and the yielding

- **`submit` of the largest documents took 429 MiB once,** where its test allows 416. The new list reads each of them more often, and garbage waited beside them. The collector now runs as early for a document of 16 MiB as for a million small ones. Ten runs took 308 to 346 MiB.
- **A yielding worker had no frozen sandbox.** By the code, the test had taken a sandbox that still compiled for one at work, and such a one is left to finish. A first job now shows how long compiling takes, and the test waits for more than that. To wait only a second still hung one run of four. The test demands the same, and passed seven runs of seven.
