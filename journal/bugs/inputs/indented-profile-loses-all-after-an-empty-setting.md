# An indented profile lost all that followed an empty setting

**Found by** a model that tested the second fix for profiles. No release had this.

**Cause.** The INI library takes any indented line there for a nested one, and only a space for the start of a comment.

**Fix.** A line is nested only if it is deeper than its setting, and any white space starts a comment.

**Test.** `TestAProfileIsReadHoweverItIsLaidOut`.
