# A large job that is unlucky with its first result gets almost no work (open)

- **Found by:** a model that tested workers beside many jobs. `7781b03` has it too.
- **Shows:** Of sixteen equal jobs of 20,000 groups on two workers, eight had 45 to 118 grants and no result after a minute, and the others 978 to 2,674 grants.
- **Cause, by reading:** Until a result is accepted, `costOfCard` charges a card as all the time since the job was first offered. That takes about the root of the deck's size in draws, and each costs more than the last.
- **Not tried:** Charging what reported tasks took, accepted or not. One owner's word would then set a job's share, and the rule is what keeps a job of long tasks from taking the fleet, so it needs more testing than there was time for.
- **Test:** The script of this name in `internal/lab/knownbugs`, expected to fail.
