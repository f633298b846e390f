# After a restore, a suspended owner's worker said `connecting`

- **Found by** a model that tested restores.
- **Showed:** The worker said `connecting` until its owner was reinstated, also after a restart. Only its log had the cause.
- **Cause:** Only a heartbeat's reply set the state. After a restore a machine must enroll again first, which a suspension refuses.
- **Fix:** That sealed refusal sets the state too, until the machine has enrolled or is online.
- **Test:** `TestASuspendedMachineSaysSoAfterARestore`.
