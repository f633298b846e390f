# Families under "Host ID" or "Belongs To" were split

**Found by** a model that tried to break earlier fixes. There was no refusal.

**Cause.** "Host" excused a column anywhere in its heading, and "to" and "from" at its end.

**Fix.** "Host" does so only alone, and the others only at the start or in the usual headings of mail, such as "Sent To".

**Test.** `TestFamiliesUnderAnyOtherHeadingAreRefused`.

**Cost.** A column such as "remote_host" that ties rows needs `--no-families`.
