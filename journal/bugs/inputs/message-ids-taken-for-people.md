# Families named by messages' IDs were taken for people, and split

**Found by** a model that tried to break the rules for families. `msg3@corp.com` under "Host ID" gave exit 0.

**Cause.** The [fix for "Copy To"](mail-headings-refused-as-families.md) excused an address under any heading.

**Fix.** A bare address with a digit is a person's only under a heading that speaks of mail, or has "to" or "from". One such as `msg3@` or `17@` is under none.

**Test.** The cases with `corp.com` in `headings_test.go`.

**Cost.** A column under an unknown name in which most addresses have digits needs `--no-families`. `a3@corp.com` under "Belongs To" is the same bytes as a recipient under "Copy To", and needs `--family-column`.

What is left falls under the known issue `few-families-under-an-unknown-name`.
