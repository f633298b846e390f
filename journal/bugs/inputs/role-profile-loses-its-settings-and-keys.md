# A profile with a role lost its settings and keys

**Found by** a model that tested the fixes to connectors. Its endpoint would have been lost too. No release had this.

**Cause.** Amazon's SDK gives the same error for a missing source profile as for a missing profile, and clears the keys of one that has a source.

**Fix.** The INI library reads the files, and only the settings that Capline uses are looked at.

**Test.** `TestAProfilesEndpointForS3IsUsed` and `TestAKeyInAFileIsReadWhole`.
