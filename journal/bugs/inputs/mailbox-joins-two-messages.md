# A mailbox joined two messages

A model that tested clients found this before any release had it. A message that began with a quoted envelope line, `>From ...`, had no row, and its words labelled the one before it. A mailbox that began with a space, and one in MMDF, each got one label.

**Cause.** Even a usual envelope line had to be followed by a field or an empty line, and only line breaks could stand before the first.

**Fix.** A usual line starts a message whatever follows. Quoted envelope lines are passed over, any number of them, as are blanks before the first. MMDF and Babyl are `unreadable`, or refused for a function that gets raw mail.

A writer that does not quote such a line within a body now has that message divided, as Python's `mailbox` divides it.

The test is `TestEveryMessageOfAMailboxHasARow`.
