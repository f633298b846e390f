# A store that took over a minute to join an upload's parts was cut off

- **Found by** a model that tested long uptimes and a cloud's faults.
- **Showed:** The store took 70 s, in silence. The ledger hung up after 60 each time, and the job was never archived.
- **Cause:** The library's transport waits one minute for an answer's header. So `stallWatch` never saw a silence long enough to double its guess of two minutes. Its tests had a transport of their own.
- **Fix:** That limit is off, and `stallWatch` alone judges a silence. The same minute cut off a part that a slow line was still sending from the socket's buffer.
- **The library's other limits** are on dialling, the TLS handshake and idle connections, none of which grows with a blob.
- **Cost:** None. A request that makes no progress still ends after 10 s.
- **Test:** `TestTheLibrarysTransportCutsOffNoStoreThatJoinsParts`.
