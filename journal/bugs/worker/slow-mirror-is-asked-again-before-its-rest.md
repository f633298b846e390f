# A slow mirror was asked again before its rest began

**Found by** a full run of the tests: `TestAMirrorThatFailsCostsOnlyTime/trickles` failed by chance, as it does on `c84e5ac0`.

**Cause.** When the placer outran a mirror, another goroutine noted that. The next part could start first, and wait two more minutes for the same mirror.

**Fix.** A part ends only once that has been noted.
