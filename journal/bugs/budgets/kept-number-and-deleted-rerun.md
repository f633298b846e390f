# A kept family's number passed for a count, and a deleted rerun for a read

*This still holds.*

**A number under a new heading.** New members of kept family 17 were sent if only an unread column had `17`, since a count of pages has the same bytes. The customer is now asked whenever an unread cell has a kept family's name.
The price is one flag for an input that has such a count. `TestAKeptFamilysNewMembersStayThoughTheirColumnIsNotRead` had expected its count to pass, and now expects the question, with another number as the control.

**An upload that nobody read** counted as sent after `delete --with-reruns`. The reruns went first, and only their records show that they had no grant. The ledger now judges the upload before it deletes any run: `TestAnUnreadUploadThatIsDeletedWithItsRerunMayBeSentAgain`.
