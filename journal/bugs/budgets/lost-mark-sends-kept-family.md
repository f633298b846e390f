# A lost mark let a kept family be sent

**Found by** a model that followed leads about the blob store.

**How it showed.** The store lost a blob of one byte, and a login with no key then sent all 300 kept documents.

**Cause.** A missing mark read as "kept nothing".

**Fix.** The directory and the register record the opposite, that a job kept nothing. Without that word a login with no key stops. So it also stops at an earlier release's job that was never marked. A profile with the key gives the word for those when it next submits or shares its login. The mark is still written, since a client of `c84e5ac0` would send the family without it.

**Test.** `TestAKeptFamilyStaysKept/if_nothing_says_that_none_is`, `TestTheRegisterSaysThatAJobKeptNothingOnlyOnItsCustomersWord`.

**Cost.** One optional field in the directory and the register, and one call. A job that a restore has forgotten stops such a login until it passes `--send-kept`.
