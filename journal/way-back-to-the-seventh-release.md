# A try at a way back to `c84e5ac0`

*Replaced by [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md).*

We upgraded a cluster of `c84e5ac0`, ran and deleted a job, put `archives/sent/` and the profile back, and restored the earlier backup with `c84e5ac0`.

It opened with no flag, since the register's version is the same. It had the later owners and standings, and the earlier job's results and audit.
But it refused a submit: the register told it of the later job's list, which we had taken away. That errs on the safe side, and is no working cluster.
To put the register back as well would be a restore on an old store. So the changelog still says that there is no tested way back.

The try showed something else. In one run of two, an upload that was made a second after the upgrade still waited for the earlier fleet after three minutes, where a new one should wait for one.
The test of the way back to `73d01d6` has the same steps. We had it say `cluster vouch`, and a model that reviewed tests pointed out that this hid the wait. The cause was an election during the muster, which is fixed, so the test is as it was.
