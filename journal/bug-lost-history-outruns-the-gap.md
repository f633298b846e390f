# A lost history can have given more numbers than the gap

- **Found by** the model that [added the gap](bug-lost-owners-number-excludes-another-after-restore.md).
- **Shows:** A new owner gets a lost one's number.
- **Why no gap can do.** The cluster's state is the same whatever the lost history gave. So for any number that it picks, some lost history has given that one. It cannot wait for evidence, since machines must enroll to bring any.
- **What would make it unlikely** is numbers drawn from a huge range. The kernel's and the directory's tables are indexed by them, so that changes both snapshots. It was not tried.
