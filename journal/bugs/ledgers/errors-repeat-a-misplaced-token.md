# Errors repeated a misplaced token

**Found** as a lead, and confirmed by a model that fixed workers. `capline worker status TOKEN` printed the whole token, and so did an unknown command or a bad flag value.

**Cause.** Errors quote the argument that they refuse.

**Fix.** The one place that prints a command's error writes any token in it as `[owner token]` or the like. The first try went by the token's prefix, which the parser of `--log-level` cuts off before it quotes the rest.

**Test.** `TestNoErrorRepeatsAMisplacedToken`.
