# A faulty file of credentials blocked a bucket that did not need it

**Found by** a model that tested the second fix for profiles. No release had this.

**Cause.** The new reader of profiles loaded it for the endpoint and region too.

**Fix.** Those come from the config alone.

**Test.** `TestAProfileIsReadHoweverItIsLaidOut`.
