# Sound buckets could not be read, and URLs became folders

*This still holds.*

**Found by** a model that tested connectors.

| case | fix | test |
|---|---|---|
| a proxy packed ranges, since every request accepted gzip | a range is asked for plain, and with gzip only if other bytes came, as from a store that unpacks. An answer that is longer than its range is refused | `TestAnObjectComesAsItIsStoredWhoeverPacksOrUnpacks` |
| a throttled listing began again at its first page, and never ended | each page has its own patience, and goes on from its token. `start-after` would need a sorted listing, which not every store has | `TestAThrottledListingGoesOnFromItsPage` |
| `--home s3://…` made a folder named `s3:` | one check refuses a URL for any flag or argument that the help calls a file or a folder, so a new flag is covered too | `TestAURLIsNotTakenForALocalPath` |
