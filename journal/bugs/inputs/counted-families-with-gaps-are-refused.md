# Counted families with gaps are refused in an export sorted by date

**Found by** a model that tested the customer's commands: 200 loose files with padded IDs, and 60 families from whose counter a quarter were culled. The last release reads it.

**Cause.** Such families are told from [respelled parents](parent-spelled-as-a-number-splits-its-family.md) only if their rows stand together, or nine in ten numbers follow each other.

**Not fixed.** The supposed parents' IDs are far from their attachments', but so they are in an export that numbers its mails first. Its mails without attachments leave the same gaps.
To accept the one would part the other's families with no word, where this costs a flag that the refusal names.

**Test.** `TestKnownCountedFamiliesWithGapsAreRefused`, which is expected to fail.
