# A server no longer found `[profile NAME]` in its file of credentials

**Found by** a model that tested the second fix for profiles. No release had this.

**Cause.** The new reader of profiles looked for that heading only in a config.

**Fix.** It looks in both files, as the release did.

**Test.** `TestAProfileIsReadHoweverItIsLaidOut`.
