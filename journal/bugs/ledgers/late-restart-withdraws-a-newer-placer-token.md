# A ledger's late restart withdrew a newer placer's token for good

**Found by** a model that tested the operator's tools. Token B was added to every config, and two ledgers restarted. C was then added at those two. When the third restarted, its edit of A and B counted as the last, and shut C out.

**Cause.** An edit was dated by its ledger's restart, and not by when it was made.

**Fix.** A ledger notes the tokens in force when it starts. An edit that brings no new token takes out only those, and the ones that its config had.

**Test.** `TestAnEditThatWaitedForARestartTakesOutNoLaterToken`.

**Cost.** A token that came after a ledger's start, and was never in its config, cannot be taken out there until it has restarted, except by bringing a new one. The ledger logs that its config differs.

**Not changed.** An edit with a token that the store never knew still replaces all others, however long it waited. That is the manual's way to shut a placer out, and the two look alike.

**Tried and undone.** Sparing later tokens also when the edit takes nothing out of its own config. That ended the bug, but a stolen token that only a lost ledger had in its config then outlived the edit that was meant to replace it.
`TestANewTokenShutsOutOneThatOnlyALostLedgerHadInItsConfig` shows it. The second ledger sees the same config, note and store in both cases, and a placer that needs a new token is the lesser harm.

What is left falls under the known issue `late-edit-withdraws-a-placers-token`.
