# Copies of one text in one upload reached every owner

**Found by** a model that tested the record of sent documents. A text under 60 IDs was in 60 groups, and all 24 owners were given it.

**Cause.** An input was compared only with earlier jobs.

**Fix.** Copies that are in no family share a group, up to 64, the cap's share of the documents, and what a module's result holds. `plan` and `submit` count the texts that are still in several groups. Those in different families stay so, since each family must be read whole, and running them all locally would move much of a mail archive to the customer's machine.

Nor can families that share a text be joined: one logo in every signature would make a mailbox one group, far over the cap. Giving their groups the same readers would tell the servers which groups share a text, and make placement predictable.

**Test.** `TestCopiesOfATextShareAGroupOrAreCounted`.

**Cost.** A module may get up to 64 documents in a call, under one time limit, where it got five. `--docs-per-group` bounds that.
