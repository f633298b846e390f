# A new shard could not fetch a large fleet's tags

- **Found by:** a model that followed up earlier testers' leads.
- **How it showed:** 100,000 owners had ten tags each, and a ledger was added behind 100 Mbit/s. Its shards never followed the directory, so no suspension or merge was acknowledged again.
- **Cause:** The feed cut merges and jobs into portions, and sent all standings and tags in one reply. A poll had 3 s, however well that was coming, and the next started over.
- **Fix:** Standings and tags go in pages of 2 MiB, by a cursor that the shard sends back, so the directory keeps nothing and may change its leader. They go in rounds, each with what changed since the last began. The first round that fits in a page brings the merges and the version. The shard joins the pages, and keeps them through failed polls. A poll's clock stops while its reply arrives.
- **Test:** `TestANewShardGetsEveryTagAndStandingInSmallRepliesThoughTheyChangeAndRepliesAreLost`, at three sizes.
- **Cost:** A new leader of a shard takes three polls in place of one from about 200,000 owners on. The poll has a new path.

| option | why not |
|---|---|
| only stop the clock | 220,000 owners with 16 long tags of their own make 150 MB, in one message and under the directory's lock |
| number the tags, and send numbers | It helps only where owners share tags |
| apply each page as it comes | The policy takes any update as proof that the directory is in touch, and would deal on without a bar that a later page has |
| keep the whole reply at the directory, and send pieces | Memory for each shard, lost with the leader, and stale by the time that it has arrived |
