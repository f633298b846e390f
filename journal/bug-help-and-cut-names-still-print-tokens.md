# Some errors still print a misplaced token

- **Found by** a model that tested commands.
- **Showed:** `help` printed a whole token, and commands that take a name printed 18 bytes of its secret. Errors also repeat the tail of a wrapped token.
- **Steps:** Run `capline help TOKEN` or `capline owners suspend TOKEN`. Or give `capline worker status` a token with a line break in it.
- **Cause, by reading:** Cobra prints an unknown topic itself. A long name is cut to 40 characters before `HideTokens` sees it, whose pattern needs 40 after the prefix and ends at a line break.
- **Open.** It was found too late for a fix to be tried.
- **Test:** `TestNoMessageRepeatsAPartOfAToken`, which is expected to fail.
