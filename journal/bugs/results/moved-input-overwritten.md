# `results -o` replaced an input that had moved

**Found by** a model that tried to break earlier fixes. `submit` had been repeated from the new place.

**Cause.** A `submit` that sent nothing did not note the place.

**Fix.** It does, if the former one is gone. A copy or a pipe does not take the guard from the original.

**Test.** `TestNoOutputReplacesAnInputOrAFileOfTheProfile`.
