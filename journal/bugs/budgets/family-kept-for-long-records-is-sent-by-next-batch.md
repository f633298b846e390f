# A family that was kept for its long records was sent by the next batch

**Found by** a model that tested the customer's commands.

**How it showed.** A result had room for 63 of its 70 records. Its four new members were sent.

**Cause.** Nothing recorded which families a job kept. A later batch guessed from their sizes and the cap.

**Fix.** The list names them when they are kept, whatever the reason. The guess remains for earlier releases' jobs, and allows for the room in a result.

**Test.** `TestAKeptFamilyStaysKept/for_its_long_records`.
