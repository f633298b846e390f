# A text with the same Bates numbers in another layout got a second budget

**Found by** a model that tested the fix for restamped threads, which caused it.

**How it showed.** `--only-new` sent 75 of 100 mails again once they were on one line after a prompt. An owner read 59 under a cap of 40.

**Cause.** Sketches left out Bates numbers, which are known by line breaks, case and hyphens. If one export's were left out and the other's were not, no core matched.

**Fix.** A list's sketches are of the whole text again. The text without its numbers is one more form, which can only add matches. Copies of kept texts within an upload are sought in both readings.

**Test.** `TestATextWithTheSameBatesNumbersIsKnownInAnyLayout`.

**Cost.** 8 bytes of the list for each stamped text, and a second search of an upload that keeps families. A form matches only a whole text, so one with no run of its own looks new if both its inner numbers and its prompt change. That is back in `some-changed-texts-look-new`.
