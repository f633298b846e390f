# A new leader could acknowledge a decision before it had looked for a hole

`TestNoDecisionIsAcknowledgedThatAFullStoreHasDropped` failed once, when a revocation was acknowledged. Its logs do not say which of two causes it met, so both are mended.

- A leader's word on the stored log starts empty, which passed for whole. A model that tested recovery had suspected that. A decision now waits for the leader's first look.
- The test took any failed invitation for a sign of the hole, also one that had only run out of its 3 s. It now waits for the refusal that names the hole.
