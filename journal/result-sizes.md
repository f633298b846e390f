# Results of a known size, and failures as results

*This still holds.*

## The problem
A module's result was as long as its labels, and placers see lengths: one read 1,968 of 2,000 groups of a module with two labels. Owners who lied could
return 4 KiB where the ledger had reserved for a few bytes. A record had to fit in a label. And one document that crashed the function cost its whole
group, after several owners had read it.

## The size
A length must follow from what a placer may know anyway: the job's spec and the group's count of documents. The sizes here are arithmetic, for 3 million documents in groups of five.

| option | the job reserves | why not |
|---|---|---|
| 4 KiB for every group, the old limit | 2.5 GB | absurd for labels alone, and too little for a family's records |
| a small default, such as 32 bytes a document | 108 MB | breaks modules that follow the old manual |
| measure a sample at `submit` | least | a rare long label then fails, after the budget is spent |
| **the module declares; one that does not gets all that it could have printed** | 60 MB for short labels, 777 MB undeclared, 2.5 GB undeclared with a combine | chosen |

No smaller default keeps every old module working, since a summary could take all of 4,096 bytes in any group. A job for which that is too much is refused
before it starts, with the flags that mend it. A test holds random results that fitted the old format against the new default.

Equal lines are still stored once, so a family of 2,048 with a few labels fits the 16 KiB that bound every result. Field names are in the module's description, not in results.

A combine's output gets 128 bytes an input. Its worst case, 4 KiB for each group, would double the reservation. It need not fit: an output that does not is
marked, and the customer sums up those groups from their own results.

## Failures
A group that fails by the function's own fault is run again one document at a time. Halving the group would take fewer calls for a large family, but a document's outcome would then
depend on its neighbours, and a call costs only a millisecond. The calls share one time limit, or a module could hold a core for 2,048 of them.

The result holds the kind and no text, since a panic's message may quote the document and may differ between machines. Time and the machine's memory differ between
machines too, so they stay errors. The module's own memory limit does not: it counts linear memory, which is the same everywhere.

The summary of such a group is the module's combine of its documents' own summaries, which the law that a combine must keep makes equal to a run over just those documents.
