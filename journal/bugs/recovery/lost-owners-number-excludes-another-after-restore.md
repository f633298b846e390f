# A lost owner's number went to another

- **Found by** a model that tested restores.
- **Showed:** `--exclude number:153` let the owner who was meant read all 40 groups.
- **Cause:** A restore skipped only the numbers that the copy of the store had set aside.
- **Fix:** While the store may be old, new numbers follow a gap of 30,000. During a muster, or while its doubt lasts, they follow one of 2,000.
- **Test:** `TestNewNumbersPassThoseThatALostHistoryMayHaveGiven`.
- **Left:** A lost history can have given more: `lost-history-outruns-the-gap`. Tables are indexed by these numbers, so they cannot be drawn at random.
- **Cost:** Vacant rows in those tables.
