# The status said whole while a follower got no entries

Found by a model that tested the ledgers. A replica stayed 63 to 122 entries behind, and `cluster status` exited with 0.

**Cause.** Nothing compared the replicas' progress.

**Fix.** A leader reports each voter that has lacked a committed entry for 3 s, and the status names both.

**Test.** `TestALeaderNamesTheVoterThatGetsNoEntries`.
