# The manual gave a frozen machine six minutes

- **Found by:** a model that compared the promises with those of `c84e5ac0`, which says three.
- **Cause:** Six minutes is four of a crowded placer's silences, after which a bid lapsed. But by the code that placer closes the connection after three, or up to 30 s more if a large request had waited to be read. No run showed six.
- **Fix:** A bid also lapses within three minutes.
- **Test:** `TestABidLapsesWithinThreeMinutesButNotBetweenHeartbeats`, which checks only the arithmetic.
