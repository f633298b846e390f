# A test gave a large upload less time than the manual does

The test that spoils each request to the store gives a stalled one 11 s. Once a seed fixed the simulator's lots, its story always had a ledger's trial of 16 MiB, and that was still awaited after 11 s.

The product was as in the release, and as the manual says: a socket takes 4 MiB at once, so an upload has 16 s more. No upload of the story had been that large.

| option | why, or why not |
|---|---|
| give a trial up after 11 s | A thin line would then look like a broken one, or a stall like a thin line |
| **the test allows the manual's 16 s, only from 4 MiB on** | Chosen. Every other request keeps its 11 s |
