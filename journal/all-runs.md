# Exposure over all runs

*This still holds.*

## The problem

Each run's status and audit counted only as far as that run. The first of six gave 127 groups in its headline where an owner had read 255, with a finding
further down that pointed elsewhere. Deleting the rerun that showed an overrun left every page within the cap.
And `plan` weighed one run, so from 50 owners four of five reruns were held after it had said that the fleet was enough.

## One place

| option | why not, or why |
|---|---|
| a second set of fields, which each page learns to show | A script, or the next page, would read the old ones, and be told too little. |
| saving the figures when a rerun is deleted | A later merge would not reach them. |
| **the ledger puts the whole count in the status's own fields** | Chosen. The command, the console and exit code 8 followed with no change. |

Each run inherits all earlier charges, so the whole count is that of the latest run that has a record. If it was deleted, the directory's leader counts its
saved charges under today's merges, and keeps the result until the next merge. If the record is lost, the status says so.
The price is that an earlier run's status waits for the latest run's shard. Answering with the smaller figure meanwhile would be a wrong answer.

A rerun shows the last run's count until it has inherited it. The independent check once saw it so, `running` with an overrun, just before the kernel held it.
It is now shown as held from the start. To make the call wait instead would block every list of jobs on a rerun whose charges cannot be read.

An audit must not take that figure on trust, so it audits the run that the status names too. For a deleted run there is no transcript. The headline then has the
cluster's word, says so, and bounds documents by the largest groups. Refusing to delete the last run would keep the proof, but a customer must be able to delete results.

## Several uploads

The figure for a matter is the largest *sum* for one owner, and not the sum of each upload's largest, which may be different owners. Owners are matched by their lowest
enrollment. That holds because every transcript takes every merge, even of enrollments that read nothing in it, and a test merges two that each read only one batch.

## Plans

`plan --runs` charges each run but the last a tenth more than a clean one, the slack that the limit already allows, and takes no credit for a group that an owner draws twice.
So it errs toward more owners. `rerun --dry-run` applies the rule by which a job is held to the room that the owners seen in the last day really have left.
It runs on the ledger, since a client cannot tell which of the owners who have read are still there. A test runs reruns until one is held, and demands that the dry run foretell each.

## Advice

A message advised `rerun` for jobs that could not be rerun. One function now picks the remedy from the status. One test finds every command that a message names, checks it
against the command table, and demands a test line that has its name and flags. That is a check of text, so the customer's paths are also walked by tests that take the command from the message and run it.
