# A number that a lost history gave could shut out somebody else

- **Showed:** After a restore on an old store, new numbers follow a gap. A lost history can have given more than the gap, so `--exclude number:N` or `machines revoke N` could hit another.
- **Why no gap can do.** The cluster's state is the same whatever the lost history gave. Numbers from a huge range took a directory to 561 MiB for one owner, since tables are indexed by them.
- **Fix:** The harm needs a person who noted a number. So a number that follows a gap is shown with a check, as `30153-5e1f09ab`, which is made from its holder's first token or key. While the cluster may have lost a history, such a number shuts nobody out without it. Numbers from before the first gap, and names, work as before.
- **Not chosen:** the incarnation as the suffix, which a model's study proposed. A rollback gives numbers twice within one incarnation, and each restore would change the suffix of an owner who is still the same.
- **Cost:** After such a loss, a program that revokes machines must pass on the `check` that the list gives.
- **Test:** `TestANumberThatALostHistoryMayHaveGivenShutsNobodyOutWithoutItsCheck`.
