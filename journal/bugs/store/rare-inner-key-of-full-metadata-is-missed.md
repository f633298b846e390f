# Families under a rare key within a full object were split

**Found by** a model that tried to break [the fix for rare columns](../inputs/rare-family-column-outside-the-sample.md). A few families under `meta.bundle`, where each of 100,000 lines had `meta`, gave exit 0.

**Cause.** The first pass counted only the outermost keys, so the inner one was sampled.

**Fix.** It counts inner keys too, until it has 256 keys in all. An object's keys may be data, such as words, and must not take the outer ones' room.

**Test.** "in a full object" and the cases after it, in `TestARareColumnIsWeighedInEveryRow`.

**Cost.** In one run each, `try` took 4.5 s for 200,000 short lines with nested objects, where it took 2.5 s. Where each object had 30 words for keys, it took 8.1 s for 2.3 s. A rare inner key with three values that recur, such as links, now needs `--no-families` in a large input, as it did in a small one.

**Left.** Later inner keys are as rare as their outermost one. That falls under the known issue `few-families-under-an-unknown-name`.
