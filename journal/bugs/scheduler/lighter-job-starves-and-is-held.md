# A job with a small share got nothing, and was held

**Found by** a model that tested shares. A job of weight 1 beside one of 20 made no read.

**Cause.** A placer gave each bid to the shard with the least load, and remembered nothing. A share of under one core was never the least.

**Fix.** It keeps how far each shard has been short of its share, up to one core, and takes that off its load. A share too small even for that gets [a card now and then](../ledgers/k1.md), and no hold.

**A second cause.** The light job then still made only 32 to 47 reads of its 147. One of its tasks in a machine's long queue counted as a whole core, at both shards. A machine's cores are now divided by what it holds of each, which gave 97 of 144, and 998 of 988 at weights of 2 and 1.

**Test.** `TestAShareOfLessThanOneCoreIsHadPartOfTheTime`.
