# A range, or a list of one, under "Attachments" split families

**Found by** a model that tried to break the rules for families. `ABC2-ABC3`, `ABC2;` and `[13]` gave exit 0, as with `7781b03`.

**Cause.** A range was sought only under a heading with "range" or "end". A list of one was divided again with its separator still on, and a lone number counted only as a tie.

**Fix.** Under any heading of attachments, a name that is a document's ID, a dash or the like, and an end of the same numbering names those ends. A name in square brackets, or before a separator, is a list.

**Test.** "a range under any heading" and the cases after it, in `TestFamiliesAreWholeOrRefused`.

**Cost.** Beside IDs that are numbers, and with no families, an attachment named just `2019-2020` needs `--no-families` if both are IDs.
