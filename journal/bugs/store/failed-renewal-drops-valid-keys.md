# A failed renewal stopped the cluster while its keys were valid

- **Found by** a model that tested long uptimes and a cloud's faults.
- **Showed:** The service that gives a role's keys answered 503. With a fifth of the keys' time left every call failed, and each request to the store asked the service again.
- **Cause:** The library renews after four fifths of the time, and its failure was passed on. It also holds a lock meanwhile, so a service that hung held up every request for 5 s.
- **Fix:** Keys are used until their stated end. A renewal runs beside the requests, of which only the first waits for it, for 200 ms. One that fails is tried again once a second at most. That holds for a profile's role or `credential_process` too.
- **Rejected:** Going on with keys that state no end when their file cannot be read. That would hide a broken file until the next restart.
- **Cost:** Nothing tells of a failing renewal until the keys end.
- **Test:** `TestValidKeysOutlastARenewalThatFailsOrHangs`.
