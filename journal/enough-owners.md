# How many owners are enough, and splitting combines without waste

*Partly replaced by [policy.md](policy.md).*

## The problem
At 0.5% a clean run needs 800 owners' budgets. With exactly 800, random dealing nearly always ends with the last
headroom in the hands of an owner who has already read the last group. A job that starts and then sticks has exposed
documents for nothing, so admission needs a number that is sure, and the starting design asked only for "a few owners' limits".

## The rule
Let k be the reads per group (4 by default) and L the limit. A group waits for a reader only when every owner is full
or is one of its other k−1 readers. So ⌈k·groups/L⌉ + k−1 owners always finish, in any order of requests: 803 for the
reference job, and 1,603 to keep the merge margin. The first version of the formula asked for 7 owners at a cap of
100%, where 4 plainly do; an owner whose limit is the whole job is never full, so that case is k.

The argument needs two things from combines, and both shaped the code.

1. **Any single read must be possible**, so a combine that nobody can afford is split, down to one input.
2. **A split must not add reads.** Splitting a combine that already has one reader would put both cards of each part
   back in the deck, and that reader's payment would be lost. A burst of 100 half-dealt combines of 16 inputs would
   waste 1,600 reads, ten owners' limits in the `pause-storm` drill, against a slack of three.

| way to split a half-dealt combine | verdict |
|---|---|
| never; choose a fan-in so small that it cannot stick | needs slack of owners × (fan-in − 1) in the worst case, so fan-in 1 in any tight fleet |
| deal the parts afresh, and let the first reader draw them free if it happens to | other owners usually get there first, and the waste is back |
| **the parts inherit the attempt**, as overdue work of the same owner | no new mechanism: hand-over delivers it, and deadlines and retries cover an owner who has gone |

Fan-in also follows the average owner's remaining room (a third of it, at most 64), so most splits never happen.

## Evidence
`TestExactlyEnoughOwnersFinishAndOneFewerIsHeldUnread` runs 400 seeded jobs of 1 to 1,024 groups, with one or two checks,
with and without combine, on uneven fleets of exactly the needed size. All finish with exactly k reads a group.

## What failed
The storm test (lies, failures, reboots, pauses and merges together) stuck on 9 of its first 300 seeds, and so did the
plain overrun test. When an owner went over the cap, its tasks were taken out of its machines' hands so that no key
would be resent, but deadlines belong to hands. The job then waited for ever on attempts that nobody held.
Whatever leaves a hand unreported now lapses at that moment.

## Holds err towards dealing
Once a job is under way, it stops dealing only when the owners seen in the last day cannot cover the *least* that it may
need, counting every unanswered attempt as one that its owner may take up again free. Without that credit, one
disowned task in a four-owner fleet made the need exceed the headroom by one, and would have held a job that could finish.

## A deck too large to search
A draw from more than 1,024 cards tries 64 and gives up, and a failed draw changes nothing, so the same 64 were tried for ever. The survey looked at the first 1,024 cards,
found one that somebody could take, and saw no stall. With 100,000 groups and five owners, one of whom left, a job stayed "running" at 96% with no lift and no hold.
Under edition 2 the survey judges by the cards that the next draw will try. Making a failed draw move on was not built: failed draws would have to go on the record, and the audit would change.

## Owners who are reachable and never work
Their room counts toward the limit, and a stall went only by who is reachable. In the policy's model, with 135 owners who work and 30 who keep their tasks or never ask,
a job whose limit had a tenth to spare stood still as `running`, for as long as it was watched. `resume` did nothing, since there was no hold.

| rule | verdict |
|---|---|
| leave out a machine that is full of tasks which it disowns | Not built. It misses those who never ask, and a machine's word would raise the limit at once |
| hold the job after 120 s without a grant | Spent owners still take free parts of split combines now and then, so most jobs were not held in 10 minutes |
| hold it after 120 idle seconds without a new read, if most owners are spent | Held after 128 to 261 s. But where half of the reachable owners never work, most are never spent, and it ran for ever |
| **hold any job after 120 idle seconds without a new read** | Held after 129 to 530 s with 135 or 600 idle owners beside 135 who work. The limit then rises from 42 to about 67, under a cap of 84 |

Time does not count while input waits long, or an owner who could help is busy at the shard. The limit rises for the owners who can take nothing more, and only if they could finish the job.

- **Raising it after an hour of such a hold failed.** Credit keeps an overload's delay at 0.4 to 0.8 s, which no shard takes for crowding. With a third of the owners' bids offered, the model's limit went from 42 to 66.
  A dishonest placer could do the same on purpose. So only the customer's `resume` raises it, and a job that nobody watches stays held.
- **Letting every raised limit stay was simpler, and failed.** A job that was resumed with too few owners lost its margin for good. Only one that rose because owners left the work lying has a floor.
- **It rises at least by the largest task that waits.** Otherwise those who work had room enough in all, but none could afford the last combines, and `resume` did nothing.
- **Lots still name the idle owners**, since only the directory says who is listed. Where four in five are idle, the last combines took from 4 minutes to over 2 hours, and may need another `resume`.
