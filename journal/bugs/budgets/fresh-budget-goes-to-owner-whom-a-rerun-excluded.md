# A fresh budget went to an owner whom a rerun had excluded

**Found by** a model that checked the manual's caveats on real processes.

**How it showed.** The excluded owner got 15 to 30 of 40 groups.

**Cause.** Only the conditions in uploads' lists were seen. Reruns have no list, and a login with no key reads none.

**Fix.** The cluster gives each upload's conditions over all its runs. A login that cannot read a list is held to its conditions regardless. An upload is compared again if a narrower rerun has opened meanwhile.

**Test.** `TestTermsFollowTheDocuments`.
