# An earlier job's family that ran apart looks sound

**Found by** the model that gave results their mark.

**Still open.** A family of four that ran one by one has the very bytes that the module would give if it had judged the four together in that way. No ledger, transcript or folder holds more, so nothing that reads a result can tell.

**Not chosen.** Doubting every family of such a job, which would turn sound stored rows into exit code 7. Running each family again in `results`, which is the whole job's work and needs the input. `rerun` and `try` do that when asked.

Families that such a job [split](split-familys-rows-look-sound.md) are now known.
