# A worker went round its proxy to reach a mirror

**Found by** a model that tested workers. Under `ALL_PROXY`, 16 of 16 requests were direct.

**Cause.** Mirrors had a transport with the standard library's rule for proxies, which does not read `ALL_PROXY`.

**Fix.** That transport dials with `pki.Client.DialTCP`, as every other connection does. The only other one that a worker makes is to its own port for orders.

**Test.** `TestAMirrorIsReachedOnlyThroughTheProxy`.
