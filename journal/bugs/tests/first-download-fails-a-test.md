# A first download failed a test of tokenizers

**Found by** a full run of the tests on a very busy machine. The HTTP library overflowed on a very large time limit.

**Cause.** Tests fetched models as they ran.

**Fix.** `.ci/run` fetches them first, with up to three tries, and the tests then use only the cache.

**Test.** The tests pass with `HF_HUB_OFFLINE=1`.
