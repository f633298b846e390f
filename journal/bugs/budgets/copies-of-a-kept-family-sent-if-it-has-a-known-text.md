# Copies of a kept family were sent if it had a known text

**Found by** a model that tested the customer's commands.

**How it showed.** A large family had a disclaimer from an earlier batch. Owners were given all 40 loose copies of its other texts.

**Cause.** The family stayed for its known text before large families were looked for, among the rows that were still to go.

**Fix.** Under `--large-families local` a family that stays for any reason is measured by all its rows. Copies are also found as a later batch's would be, so one with another stamp stays too.

**Test.** `TestAKeptFamilyStaysKept/with_a_known_text` and `/with_a_stamped_copy`.
