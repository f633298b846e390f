# A copy on a slow line was cut by its connection's ping

Found by a model that tested the ledgers. On lines of 600 kbit/s, a submit whose list has 0.9 MB failed with "http2: client connection lost".

**Cause.** Go's HTTP/2 client made frames of 512 KiB, and a server acknowledges only whole ones. The client heard nothing for 2 s, and its ping then waited behind the upload.

**Fix.** A copy goes in frames of 32 KiB, so one that moves keeps being answered. The pings stay, since they rid a ledger of a dead connection.

**Test.** `TestACopyGoesInFramesThatASlowLineCarriesBeforeAPing`.

**Cost.** More writes for each copy, which was not measured. A connection still needs about 50 kbit/s. That submit takes 30 to 68 s, where the line needs 12, probably because a pause of 500 ms has the copy offered to a second ledger as well.
