# A large submit held its list of documents twice

Submitting 3 million documents took 461 to 470 MiB, against the documented 380, with or without families.

`GODEBUG=gctrace=1` beside the process's peak showed 385 MiB until the job opened, and then a step. Sketches had grown a list from 12 to about 42 bytes a document, so this one has 120 MiB.
It was read whole to be published, and whole again to be added to the profile's record, before the first copy was collected.

| change | peaks of the script and its control, on a very busy host |
|---|---|
| add the list by streaming it | 385 and 449 MiB, in an order that was not noted |
| publish it a part at a time too | 374 and 398 MiB |

Forcing a collection between the two would have left one whole copy, with the garbage of its parts' calls on top.
Publishing now reads the list twice, so that no part of a damaged one is sent. The peak that is left is the index of the input, at 49 bytes a document.
