# One customer's unread replies stopped all others

- **Found by:** a model that tested what one customer can do to others.
- **Showed:** 128 unread replies made every other customer's `results` and `jobs` exit with 5.
- **Cause:** All callers shared 128 slots, whatever a reply's size, and each was kept for two minutes. Calls that waited for one also kept one of their placer's 256 places.
- **Fix:** Large replies are counted in bytes while they are sent. One account may have a quarter of that room, a sixteenth of the places for making them, and an eighth of the room for calls, and is told to come back when it wants more. A reply is given up when a piece of it is unread for 20 s. A call leaves its placer's line once the ledger has counted it. Placers count the replies that they buffer, and share that memory and the calls' by address.
- **Test:** `TestOneCustomersCallsThatNeverEndHoldUpNoOtherCustomer`.
- **Cost:** A reader must take 13 KB a second.
