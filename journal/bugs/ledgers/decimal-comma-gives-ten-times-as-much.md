# `--memory 1,5GB` lent 15 GB

**Found by** a model that tested the worker. So did `--disk`, `--download-rate` and customers' quotas.

**Cause.** The library for sizes drops every comma.

**Fix.** A comma is refused unless it parts thousands. "1,250GB" is refused too, since it may be either.

**Test.** `TestASizeWithADecimalCommaIsRefused`.

**Cost.** A worker remembers a size that was misread, until the flag is given again.
