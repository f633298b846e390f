# A plan called a fleet enough whose machines were too small for the job

- **Found by:** a model that tested holds, on `7781b03`.
- **Showed:** With 25 owners, of whom three lent the function's memory, `plan` said that the fleet was enough. The job was then held, unread.
- **Cause:** The directory answers a plan, and only shards saw what machines lend, in their bids.
- **Fix:** A placer shows the machine's bid with its heartbeat. `plan`, `submit` and `rerun --dry-run` leave out owners whose largest machine is too small, by the shards' own formula, and say how many.
- **Not chosen:** A field in the heartbeat. Ledgers of `7781b03` would refuse it, and its workers would not send it.
- **Wrong guess:** That a machine's first heartbeat has a bid beside it. It needs a date first, so a new worker now beats once more with its first bid.
- **Limits:** The directory's leader keeps this in memory. An owner who has not beaten under it is counted in, and the plan says how many there are. A plan [cannot know how well a group compresses](plan-refuses-a-fleet-that-runs-the-job.md).
- **Test:** `TestAPlanLeavesOutOwnersWhoseMachinesLendTooLittle`.
