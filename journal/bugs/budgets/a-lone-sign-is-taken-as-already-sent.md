# A lone sign made another matter "already sent"

- **Found by:** a model that tried to break [the search under new IDs](../inputs/misread-export-under-new-ids.md), which caused it.
- **Showed:** One matter had a text that was just U+FFFD, and another a text that was just a bullet, in Windows-1252. The second `submit` exited with 6. So it did for `é` and then `й`.
- **Cause:** One hit under any ID was proof of a charset, and among some fifty charsets one turns almost any sign into almost any other.
- **Fix:** A text shows its charset only if it has four characters besides U+FFFD. Once another has shown the charset, short ones are found as before.
- **Cost:** An export is not recognised under new IDs if all its texts that are not ASCII are shorter than that.
- **Test:** `TestALoneSignMakesNoOtherMatterKnown`.
