# The operator names added placers, and the directory tells everyone

*This still holds.*

## The problem

A token lists the placers that there were when it was made. One that was added later got traffic only through a DNS name that tokens already carried.

## Who says where a placer is

| option | why not |
|---|---|
| each placer tells its machines of its peers | A placer is not trusted. One could send every machine to itself, and then decide who is heard |
| the ledgers list every placer that links to them | They see its private address, and not the one that volunteers dial. And any holder of the placers' token could enter itself many times |
| **the operator, with a ledger's config** | |

The list is a field of the layout, so it is replicated, compared and swapped, and backed up with no code of its own. `add-placer` first dials the address,
because a slip would otherwise go to the whole fleet. The list adds to a token's addresses and never replaces them, so a wrong or lost list strands nobody.

## How it travels

A heartbeat carries the CRC-32 of the list that its machine has, and the sealed reply has the list only if that differs. At rest that is at most 5 bytes up and 2 down.
Always sending 32 addresses of 25 bytes to 400,000 machines every 45 s would be 7 MB/s from the directory's leader. A version number in place of the digest would go backwards at a restore.

A machine gives a new address a random place in its order. Only those that put it first move, by the rule that already [takes machines home](even-placers.md):
in a test of 6,000, a third of them for a third placer. Shuffling the whole order again would move two thirds.

Customers get the list in the replies that begin a login, a change or an upload. Putting it in every reply would have changed the envelope, for the sake of calls that weigh nothing.
Workers and profiles save it, so both outlast every placer in their tokens.

## What is left

The register does not keep the list, so a restore goes back to the backup's.
