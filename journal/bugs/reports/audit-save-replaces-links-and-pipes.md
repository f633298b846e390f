# `audit --save` replaced a link or a pipe

**Found** by a model that tested the clients. The link's target kept its old bundle, and the command exited with 0.

**Cause.** It wrote as for a file of the profile, by a rename onto the name itself.

**Fix.** It writes as `results -o` does, and still makes a missing folder. No other command wrote a user's file the old way.

**Test.** `TestASavedAuditGoesWhereALinkLeads`.
