# Keeping a reader for the last cards

*This still holds.*

## The problem
`letters-to-no-shard-stop-others-results` stalled in 4 of 44 runs. Its job has 200 cards and five owners, of whom one never bids. The limit is 55, so the other four have room for 220.
If three spend theirs first, all that is left is the fourth's, who has read the last groups already. The job is then held, and its limit rises after an hour.
Any small fleet with one sleeping laptop can meet that. In the policy's tests, 44 of 120 such jobs stood still, all of them among three or four working owners.

## The options
| option | why not |
|---|---|
| Raise the limit sooner, or count only owners who bid | A placer that hid bids, or a short absence, would cost the margin for merges |
| Keep all owners' exposure level | The slowest owner would set every small fleet's pace |
| Deal the roomiest owner chosen cards | The seed must choose |
| **The others keep a read for each card that the roomiest cannot take** | Chosen. They wait only once it is needed for every card that it can take, so it gets no work that another could have had |

Only the last was built. None of the 120 stands still now. An owner who is fetching the data counts as absent, since `k26-job-waits-for-owner-fetching-data` met the same stall. The wait ends once the job has been idle for 25 s, so an owner who leaves, hoards, stalls or lies leads to the same hold and the same hour as before.

## What it does not cover
It looks at one owner, at fresh cards, and at fleets of up to 32. With more checks, or with combines, the room can end up with several owners who have all read a group.
Those limits keep more room back, so it takes more absent owners. `k27-owners-who-never-bid-hold-job` and `bare-room-after-a-suspension` stand.
