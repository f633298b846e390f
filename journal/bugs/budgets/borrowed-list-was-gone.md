# A submit failed since a list that it had borrowed was gone

Jobs that open side by side read each other's lists from their folders, and a folder drops its list once its upload ends. The comparison fetched such a list after all, but the new search for changed texts reads it earlier, and twice.
`TestHawkedBidsAndRacingSubmitsBreakNoPromiseWhileServersFail` met that once.

A borrowed list is now linked into the book, so no reader of it needs a way round.
