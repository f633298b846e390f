# Stamped copies in one upload each had their own readers

**Found by** a model that fixed the grouping of copies.

**How it showed.** 200 copies of one letter, each with its Bates number, counted as 200 texts.

**Cause.** Copies were told by a hash of all their letters.

**Fix.** They are now told by the text without its Bates numbers, and without digits and capitals at its ends. That depends on case, so exact copies are joined first. The heart of a sketch would not do: it needs three of eight sampled texts to share the stamp, and each custodian has a prefix.

**Test.** `TestStampedCopiesWithinAnUploadAreOneText`.

**Cost.** 12 more bytes a row while the input is arranged. Form letters that differ only in such a number share a group too. Texts of under 144 bytes, and stamps with words in lower case, are still spread.
