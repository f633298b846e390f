# Texts with `\u` escapes got a second budget

**Found by** a model that tested the customer's commands. After `json.dumps`, all 200 Russian texts were sent again.

**Cause.** A text's letters dropped the backslash, and kept `u0434`.

**Fix.** Lists of version 5 read the escapes of JSON, Python and HTML as their characters, however often they were escaped again.

**Test.** `TestATextIsKnownWhateverEscapesItsCharacters`.

**A regression,** which a model that tested the fix found: short posts with `&amp;` were all sent again once their punctuation was stripped, since `amp` is then a word. So a text with escapes also has two forms as it is spelled. `TestATextIsKnownOnceCleaningHasBrokenItsEscapes`.

That model also saw that `repr()` writes a no-break space as `\xa0`, which was read as a byte. `TestPythonsReprOfATextAndOfItsBytesSpellTheSame`.

**Cost.** Those forms take 48 bytes of memory for such a text. If it is both cleaned and changed, it is known only by its runs. Older lists keep their own rule.
