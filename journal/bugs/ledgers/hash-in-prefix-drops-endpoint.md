# A `#` in the store's location dropped its endpoint

**Found** by a model that read the code, and shown by parsing alone.

**Cause.** All after a `#` is a URL's fragment, which was ignored. With no endpoint the location meant Amazon.

**Fix.** A location with a `#` is refused.

**Test.** `TestALocationThatStoresWouldMisreadIsRefused`.
