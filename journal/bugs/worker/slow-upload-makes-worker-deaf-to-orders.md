# A worker takes no order while it uploads

- **Found by:** a model that tested workers.
- **Showed:** `status` and `pause` failed while a large result left at 256 kbit/s.
- **Cause:** The worker wrote to its connection under its one lock.
- **Fix:** A goroutine writes, outside the lock.
- **Test:** `TestAWriteThatBlocksHoldsNoLock`.
