# The summary is made from the rows

*This still holds.*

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

## A module's own summary

**A wrong guess:** that a group's summary is as trustworthy as its labels, since owners who forge one can forge both. Forged labels
spoil five rows, where they can be seen. A forged summary is added into the total with any number that its owners like: `examples/topics`
showed "legal 297 documents" beside 100,000 rows of `other`, and exited 0. The combines agreed, since they add up the same summaries.

| option | outcome |
|---|---|
| Run `combine` again on this machine | What was done. It adds up the forgery. |
| Compare the text with the counts | The text has no form that Capline knows. |
| Show only counts | Safe and simplest, but a module could no longer total a field. |
| **Always show counts, and text only from a new operation, `summarize`, that is given the rows** | Chosen. |

`summarize` gets each record written out afresh from what its row shows, so nothing can hide in spacing. It runs only on the customer's
machine, and volunteers' work is unchanged. Their combines are now compared with the rows' summary, so a forged group is reported too.
Letting volunteers run `summarize` would save the example 320 of a result's 900 bytes, but workers of two releases would then disagree on
combines, and spend budget on it. A forged row can crash `summarize`. That costs the text, by name, and no label.

A module with no `summarize` gets counts. Its volunteers' text may hold what no row does, so `--claimed-summary` still gives it, as a claim.
Summing rows also ended the separate folds for each rerun's function and for groups that ran locally.

## Results from the customer's own machine

`finish` runs whole groups, not single documents, since a function may judge a family together.
For each group the reader takes the cluster's result or the local one, whichever labels more documents, so nothing is
counted twice if the cluster catches up.
