# Some errors still print a misplaced token

- **Found by** a model that tested commands.
- **Showed:** `help` printed a whole token, and commands that take a name printed 18 bytes of its secret. Errors also repeat the tail of a wrapped token.
- **Steps:** Run `capline help TOKEN` or `capline owners suspend TOKEN`. Or give `capline worker status` a token with a line break in it.
- **Cause, by reading:** Cobra prints an unknown topic itself. A long name is cut to 40 characters before `HideTokens` sees it, whose pattern needs 40 after the prefix and ends at a line break.
- **Fix:** What Cobra prints goes through `HideTokens`. Results do not, so `invite` and `reissue` print their tokens. The pattern follows a token over line breaks, and knows a cut one by its version's letters and the closing quote.
- **Test:** `TestNoMessageRepeatsAPartOfAToken`, at 60 widths, and `TestOnlyTheTokenIsHidden`.
- **Cost:** Capitalised words right after a token can be hidden with it, and so can a quoted name such as `capline-owner-Anna-Maria-Lopez`. A later line of a token that is quoted by itself has nothing to tell it from a name.
