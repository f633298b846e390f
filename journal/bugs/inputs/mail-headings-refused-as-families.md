# Columns of senders and recipients such as "X-From" or "Copy To" were refused as families

**Found by** a model that tried to break the fix for ["Belongs To"](host-id-families-split.md). `7781b03` read such mail. `NDUPID`, `EMTHREADID` and `hashval` were refused too.

**Cause.** The heading alone decided, and "Copy To" and "Belongs To" have one form. Each fix moved the line between them. A run of letters was divided only into known words, or at a word of four letters.

**Fix.** The values decide. Addresses of people are no families under any heading, as dates are not, and names and telephone numbers are none beside "to" or "from".
Six roots that other words hardly ever have within them, such as "thread" and "hash", count anywhere in a word, as in `7781b03`.

**Test.** `headings_test.go` has one table of every heading from the bugs so far, with headings of Relativity, Concordance, EDRM and the Enron corpus that a model wrote down from memory. The table added `CONVINDEX`, `X-Origin` and `X-FileName` to the words.

**Cost.** Families named by messages' IDs [were then split](message-ids-taken-for-people.md).
