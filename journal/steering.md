# Who gets a card that was put back

*Replaced by [policy.md](policy.md).*

## The problem
Two owners who hold the same task can pass a wrong result. The draw makes that a matter of luck, except at the end of a job. There an
owner can put a card into an empty deck whenever it likes, by lying or by sitting on a task, and whoever asks next is sure to draw it.

The starting design had two guards: a new card waits a secret time of up to 100 ms, and placers wake idle machines by lottery and turn away
walk-ins. `internal/migrate/shard/steering_test.go` sets the real shard behind the real lottery, in simulated time, and lets an
accomplice try. With 40 owners who could take the card, chance is 10 wins in 400.

| fleet | the accomplice | two guards | by invitation |
|---|---|---|---|
| idle | waits like anyone | 4 | 10 |
| idle | asks once, 50 ms after the lie | 0 | 0 |
| idle | polls | 28 | 10 |
| idle | has 43 machines | 212, or 13 once the lottery went by enrollment | 10 |
| idle | polls a placer that lets it walk in | 400 | 10 |
| busy | works like anyone | 8 | 10 |
| busy | asks once, 50 ms after the lie | 30 | 5 |
| busy | polls | 234 | 10 |
| busy | stands idle, with no budget in the other job | 29 | 10 |
| busy | stands idle and polls | 330 | 10 |

The wrong guess was that the lottery makes polling useless. In a busy fleet nobody else is parked, so the accomplice is the whole
lottery. In an idle one several are woken, and the quickest answer wins. Fresh cards were never at risk: polling, abandoning and three ways
of timing found a chosen group 26 to 143 times in 500 where chance gave 25 to 125, and an owner who knew the seed 371 times against 15.

## Options
- **A longer secret wait.** It beats one timed request, and does nothing against polling. Not built.
- **A secret coin for each owner and card, more lenient with time.** The shard would have to hear from most of the fleet to find a
  taker, and the audit would need the clock. Not built.
- **Invitations.** While a small deck holds a card that was put back, the shard picks reachable owners by secret lot, has the placers call
  them, and deals them one card each. Others are told that there is nothing. It decides only who asks, so the transcript and the audit
  are unchanged, and it does not depend on an honest placer. Chosen.

Guests may be busy or gone. So half as many again are invited as there are cards, one who can take nothing is replaced at once, and after
one and a half hands' time (at least 0.5 s) twice as many others are invited, until the deck is open to all. With 997 of 1,000 owners
gone unnoticed, a job still ends within 10 s.

## The cost
Simulated time to finish 20,000 groups on 2,000 machines, the mean of 8 seeds. Reads per group moved by under 0.001.

| fleet | before | by invitation |
|---|---|---|
| clean, 1 s tasks | 23.0 s | 23.0 s |
| 10% gone | 26.2 s | 26.5 s |
| 1% lie and 1% fail | 25.0 s | 25.3 s |
| both | 27.0 s | 28.3 s |
| both, 0.1 s tasks | 7.9 s | 7.8 s |
| both, 5 s tasks | 132.0 s | 135.7 s |

On the real cluster, with the host at a load of 100 to 220, `server-faults` passed in 69.1 s and 64.5 s, against 64.3 s before.
`pause-storm` passed in 133.4 s, and was not timed without the change.

The change also showed that a test of exact read counts had passed by luck. After a split, a slow owner was working through its parts
when one was dealt again out of spare budget, and it had happened to draw that card itself. An owner that is taking over attempts now keeps its other offers.

## What remains
These follow from the rule, and only the first was measured.
- A placer that shuts out every other owner wins once the deck opens: 400 in 400. That is the test's control.
- Each new round of invitations is another ticket for an accomplice that answers at once. So where guests are slow, or cards are put back
  often, its odds are a multiple of one in the number of owners.
- A deck with more cards than 1,024, or than there are reachable owners, is open. An owner that lies on more tasks than that at once
  lets an accomplice compete for the excess by speed.
