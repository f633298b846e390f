# A large job that was unlucky with its first result got almost no work

- **Found by:** a model that tested workers beside many jobs. `7781b03` has it too.
- **Showed:** Of sixteen equal jobs of 20,000 groups on two workers, eight had 45 to 118 grants and no result after a minute, and the others 978 to 2,674 grants.
- **Cause:** Until a result was accepted, `costOfCard` charged a card as all the time since the job was first offered. That takes about the root of the deck's size in draws, and each cost more than the last.
- **Fix:** Until then a card costs the median of the owners' latest reported times, and what was charged beyond that is given back. Only machines count that have been right in some job, since a lie takes no time.
  Once two have reported, a core may hold up to four short tasks of the job.
- **Wrong guess:** That the charge was all. With it mended, one real job in sixteen still had 99 grants, since each core took one task and then waited seconds to report it.
- **Cost:** An owner who has been right before, and is first to report, can get a job of long tasks one task on every core.
- **Still uneven:** On a starved machine two of the sixteen had a quarter of the usual grants after the first minute, in one run of four.
- **Tests:** `TestLargeJobsShareASmallFleetWhetherOrNotTheyHaveAResult`. `TestAJobOfLongTasksTakesAboutItsShareBeforeItsFirstResult` guards what the old rule was for.
