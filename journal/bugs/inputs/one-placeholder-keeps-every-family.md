# One placeholder in a kept family left no document to send

**Found** by a model that tried to break [the keeping of copies](../budgets/copy-of-a-kept-family-is-sent.md). `submit --large-families local` exited with 6 on an input that `7781b03` takes.

**Cause.** Every text of a kept family counted as its own, even "Document produced in native format". Each family with a copy was kept whole.

**Fix.** A text that more than ten families have keeps nothing else, and `submit` names it. The same holds for the texts that a cancelled or deleted job kept, which otherwise refused the repeat.

**Rejected.** Undoing the keeping of copies would send a memo that one mail has attached. Keeping just the copy would show the function a part of its family.

**Test.** `TestAPlaceholderInAKeptFamilyKeepsNoOtherFamily`.

**Cost.** A real document that is attached so often is sent, within the cap, as `7781b03` sent it. That is the known issue `common-text-of-a-kept-family`.
