# A killed placer that returned at a new address was missed for good

**Cause.** Ledgers knew a placer only by its address, and only SIGTERM took one off their lists.

**Fix.** A placer tells a hash of its token and zone. A new address takes the place of one missing placer with the same, if that went before it came or within moments.
To let any newcomer do so would hide a dead placer when another is added. The placer's own folder cannot keep its last address, since a pod has none.

**What failed.** To count the old address as signed off hid that nobody answers at the address in the tokens. It is on a list of its own, so that `cluster forget` still takes it.

**Test.** `TestAPlacerAtANewAddressTakesThePlaceOfOneOfItsKinThatIsGone`.
