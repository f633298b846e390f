# A placer that is cut off after its first visitor (open)

**Found by** the project's own records: see [reachable-placers.md](reachable-placers.md). `TestAPlacerThatIsCutOffAfterItsFirstVisitorIsNamed` shows it.

A visit could lapse after some minutes with no machine or customer. That was weighed, and not built: a sound placer behind a gateway that only outsiders can pass looks just the same while its fleet sleeps, so such a cluster would not be whole each night.
