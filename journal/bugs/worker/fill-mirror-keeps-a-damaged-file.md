# `fill-mirror` kept a damaged file

A model that read the code gave the lead.

**How it showed.** By a unit test, a mirror's file that was overwritten at its own size stayed wrong. Workers refuse such a part, and fall back on placers.

**Cause.** It compared only sizes.

**Fix.** It checks a file's hash after any write, and once a day. The file's time records the day of its check.

**Test.** `TestADamagedFileOfTheRightSizeIsCopiedAgain`.

**Cost.** The first run of each day reads the whole mirror, and changes its files' times. To read it at every run would be too much, since that is every minute.
