# K29: a sound group that fitted few machines was parked

**Found** in the project's own records, and shown by a model that tested functions. Lots gave it to 14 small machines.

**Fix.** Once one more owner than the quorum has given a task back for memory, its cards go only to machines with more than the least of them, if any is reachable.
One machine's claim so changes nothing, and owners enough to set the bar could have forged the result already. The lot is still the seed's, and the audit shows those passed over.

**Not chosen.** Declining by the manifest. It has only packs' sizes, and a group's opened size is not known until it is opened.

**Still so.** Where two thirds of a fleet always fail, 14 readers are too few for about one task in a hundred. Those are parked, and `resume` gives them 14 more.

**Test.** `TestAGroupThatOutgrowsMostMachinesGoesToTheOthers`.
