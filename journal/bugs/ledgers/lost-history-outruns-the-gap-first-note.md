# A lost history can have given more numbers than the gap

- **Found by** the model that [added the gap](../recovery/lost-owners-number-excludes-another-after-restore.md).
- **Shows:** A new owner gets a lost one's number.
- **Why no gap can do.** The cluster's state is the same whatever the lost history gave. So for any number that it picks, some lost history has given that one. It cannot wait for evidence, since machines must enroll to bring any.
- **What would make it unlikely** is numbers drawn from a huge range. The kernel's and the directory's tables are indexed by them.
- **Tried, and dropped.** One owner at number 2^21, an eighth of the range, took a directory to 561 MiB of heap and a snapshot of 92 MiB. A lost history of 22,000 owners would still be hit about once in a hundred times.
  Sparse tables would end that cost and not the chance, which is one in 760 over all 24 bits. Wider numbers change transcripts, the machines' protocol and every set of enrollments, and were not tried.
- **Numbers from the clock** would do only if no history could give them faster than the clock does. At one a second, inviting that fleet takes six hours, and the range ends in 194 days.
