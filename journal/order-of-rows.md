# A job in slices gives its rows in instalments, so that they have one order

*This still holds.*

## The problem
`525c1981` promises that `results --since` gives rows "in the order in which the cluster settled" them, that a cursor can be used again, and that after an error one reads from the same cursor again.
So a program whose read broke off could skip as many rows as it had loaded. With [slices](slices.md) a read gave the first slice's new rows, then the second's.
A repeat found more in the first, so that program skipped rows that it never had, and loaded others twice. Nothing told it.

The [recorder](recorder.md)'s check "rows come in one order" caught this, and was then loosened to hold within each slice, with a line in the changelog. Restored, it objects to 6 of 453 reads in one record of that code.

Two things must hold together: a read has every row that a status had shown, and no later row comes before one that was read. Slices share no clock and no log, so somebody must fix an order between them.

## Options
Only the last was built, so the others have no figures.

| option | why not |
|---|---|
| the slices take turns, row by row | It needs no record. But a slice that stands still withholds the others' rows. |
| the job's folder notes where each read ended | Two copies of a folder would give two orders, and a read would need to write there. |
| the directory notes it | Every ledger would keep each read's positions in memory until the job is deleted, and restores would have to carry them. |
| a blob for each read | A read from the start would fetch thousands, and each write could race a deletion. |
| **each slice's transcript notes it** | Chosen. It lasts exactly as the results do, through crashes, archives and restores. |

## How it works
A slice settles groups in its present *instalment*. A reader asks for the first instalment that has no group in any slice, and the cluster has every running slice begin that one.
The reader then takes all before it: by instalment, then by slice, then in the transcript's order. No group can join those any more.

A call that breaks off leaves some slices behind, and the next brings them along. A call that finds no new group writes nothing, so polling does not lengthen a transcript.
A cursor stops just before an instalment's event, and so needs no further field. A job in one piece, or one that has ended, makes no such call.

A read with new rows costs each running slice one commit, and three bytes or so of transcript. That is by count, and was not timed.
The kernel grew by 14 lines, and gave `ByJob` to `custody`, since no promise rests on it. All 32 kinds of event were taken, so this one has the number of `AddCard`, which no slice has.
