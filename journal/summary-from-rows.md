# The summary is made from the rows

## The problem

The customer folded accepted combines without opening their groups. Two owners who both held a combine could agree on any total, and
showed "privileged 1,000,035" for 200 documents.

## Options

| option | outcome |
|---|---|
| Bound a combine by its groups' count of documents | Stops that figure, but not moving documents from one label to another. Says nothing of a module's own summary. |
| Draw a combine's owners by lot | Makes forging rare, not impossible. |
| **Sum up the groups' own results, and only compare the combines** | Chosen. `results` downloads every group's result anyway. |

Rows and summary come from one pass, so they also agree while a job runs. A combine that differs is reported, as evidence of collusion.

## What it leaves

Combines no longer save the customer any work, and they double what volunteers read. They remain a second check on a job's owners.
A module's own summary of a group is part of that group's result, and is as trustworthy as its labels: owners who forge one can forge both.

## Results from the customer's own machine

`finish` runs whole groups, not single documents, since a function may judge a family together, and its summary of a group cannot be
taken apart. For each group the reader takes the cluster's result or the local one, whichever labels more documents, so nothing is
counted twice if the cluster catches up.
