# A sound AWS config blocked every bucket

**Found by** a model that tested the fixes to connectors. `retry_mode = legacy` was enough. No release had this.

**Cause.** The first fix for profiles used the loader of Amazon's SDK, which validates every setting and role. It also misread a byte-order mark.

**Fix.** The INI library reads the files, and only the settings that Capline uses are looked at.

**Test.** `TestAProfilesEndpointForS3IsUsed` and `TestAKeyInAFileIsReadWhole`.
