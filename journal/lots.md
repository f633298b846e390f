# The kernel draws the lots, by the seed

*This still holds.*

## The problem
Release `59ac79b` kept retries and combines in small decks, and its policy drew by lot, off the record, who might draw from them. That lot
went by what machines claimed. One machine gave a task back claiming 1 TiB, its sibling lied, and an accomplice claimed 2 TiB:
59 of 60 forgeries were accepted, and the audit said that the draws were not steered. It had checked the card, which was the only one in its deck.

## The choice
A further card belongs to its task, and the seed chooses the owner. The last 4,096 distinct owners to draw a fresh card hold one ticket each.
`DrawLot` shuffles them and names the first few who may take the card. The policy may give it to any of those. The audit repeats the shuffle,
counts who could have won, and counts who was passed over.

| question | chosen | and not | because |
|---|---|---|---|
| who has a ticket | whoever drew a fresh card | whoever is reachable | That list is 50 KB of the transcript each time that it changes, and the audit cannot check it. The draws are there already. It remains as the fallback, and is reported |
| | | whoever gave a result | An owner can hold results back and send them together |
| which ticket goes | the oldest | the least lately used | Either gives one ticket an owner. This costs a draw one test of a bit, and no list |
| when the winner is fixed | by a command, ahead of the turn | within the winner's turn | The tickets move with every fresh draw, so a winner who was called would be gone by the time that it came |
| how many are named | the cards and three more, at once | one, and a command for each pass | An absent winner costs no entry. For a combine it is 5 names for both cards, where two lots of 4 would give an owner 8 chances |
| who limits the passes | the audit reports them | the kernel refuses a fourth | With half the fleet away, all four names are absent for 1 card in 16, and the job must go on. The kernel also stays free of thresholds |
| who gives a card's cause | the kernel, from the attempts | the policy | It cannot then be false. What the record does not explain is called late |

An owner who has failed a task now has no vote until it is handed the task again. Otherwise one machine could fail, to call a lot, while its sibling kept the vote.

## Figures
One 32-core EPYC host, at a load of about 130, so times are high and rough.

| | |
|---|---|
| an accomplice's chance of a chosen retry among 2,000 owners, when it draws ten times as often and always gets three passes (20,000 lots, 19 accomplices) | 0.19%. One ticket gives 0.20%, and the bound at the default cap is 0.5% |
| a lot of 5 among 4,096, for a combine of 64 (`BenchmarkLot`) | 7.5 to 9.1 µs, or under 0.1 µs a grant at one such lot in 130 grants |
| the transcript of 600,000 groups | 15.11 MB, from 15.05 |
| its audit, in three alternating pairs | 1.6, 1.9 and 1.7 s, from 1.1, 1.3 and 1.4 |

The audit's extra time is the count of each lot's entrants, which goes through every ticket. It applies the whole rule of the draw only to those who know something
of the task, and for the rest compares room.

With the real policy, on real processes, the customer's audit passed every job of these drills, and found this. Each is one run.

| drill | lots | among a list | smallest | passes | cards with more than three | transcript, bytes a group |
|---|---|---|---|---|---|---|
| `merge` | 2,174 | 0 | 1,367 | 70 | 0 | not recorded |
| `laptops` | 17,023 | 142 | 1,073 | 17,814 | 135 | 26 |
| `everyone-slips` | 19,604 | 3,941 | 223 | 26,487 | 22 | 50 |
| `churn` | 130,789 | all | 922 | 352,281 | 32,274 | 76 |

So a fleet with no budget to spare has lots too small for the bound: 223 owners give each 1.8%, against 0.55%. And where half the fleet is away, a quarter of all lots have more than three passes.

## Telling absence from steering
One finding for all those cards named the first ten, so a card that was steered was lost among them. To reach a chosen accomplice takes hundreds of passes, where absence takes about 15 at most.
The audit now names the cards that the job's own rate does not explain, and gives the rest as a count and a maximum. In a run of `churn`, each of the 200 jobs had the second finding, and none had the first.
The rate is the share of the *other* lots with over three passes. A mean would let one steered card in a small job excuse itself.

Listing only those who are connected was not built. A shard does not hear when an idle machine leaves, such a list would be stale in seconds,
and it would turn passes that the audit counts into a list that it cannot check.

## Counting passes
The first rule, a taker's place among the names, was wrong both ways. With two cards, the second name may come first, which is no pass. And a leader could
add ten cards, let the tenth name take one, and withdraw the rest. So an owner who was overtaken is passed over once no card is left for it.
A lot that is replaced passes over all who could still have taken the card, and it outlasts a withdrawn card so that this cannot be dodged. A list passes over the holders of tickets that it lacks.

## What it does not give
Whoever knows the seed and orders the log can still steer: a lot's outcome depends on how many came before it and on the tickets' order. Ranking every ticket by a
function of the seed, the task and the owner would end that, at an estimated 40 µs a lot on each replica. It was not built, since the same operator
chooses which groups form which combine, and the order of fresh draws. The lots are proof against owners, and show up a placer.
