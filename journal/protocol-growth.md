# One more version of the machines' protocol, and then none

*This still holds.*

## The problem
Stamps need a new version, which turns every volunteer away until it upgrades. Large models and results will change the protocol again.
And the last change, to bids, kept its version, so ledgers of the release before refused some bids of new workers. Every decoder refused a byte that it did not expect.

## The options

| option | why, or why not |
|---|---|
| a version for each change | Each costs the volunteers who never upgrade. |
| Protocol Buffers | Not built. Its lengths follow the values, and a report's length must show nothing. The gate also decodes in place, with no allocation. |
| **tagged fields at the end of a message, and abilities by name** | Chosen. With no field it costs no byte. The one ability, `wasi`, costs five a request. |
| abilities as bits | Shorter, but a number must be agreed before it is used, and says nothing in a log. |

A list inside a message, such as its reports, has no fields of its own. A later field can name an item by its place.

A task's time was 32 bits of microseconds, which is 71 minutes, and now has 64 on the wire: four bytes more a report. The policy still cuts it to 32, which is past any time limit.
The size of data was a varint already, but a worker hung up on a list of needs that named more than 1 GiB. It now leaves that need out.

## Not done
No job names an ability yet, and results do not come in chunks. Both can be added as fields, for machines that name them.
