# A model's review of the kernel

*A record of what was found at the commits that it names.*

A language model that wrote none of Capline read `internal/kernel`, without its tests, and the six promises, and nothing else.
It then wrote down why each promise holds, and what it could not tell. This is no proof, and no person has checked it.

## 1. Cap: holds, given four things from outside
- `Kernel.grant` alone makes a `Grant`. Its callers are `deal` and `review`. Each has just seen, in the same entry, an attempt of the machine's owner at the task, and that the owner is not over the cap.
- `Job.draw` adds that attempt and charges for it in one step. `price` asks for room for each group under the task. A group is free only if the owner has an attempt at it already, from an earlier run or a split combine.
- A combine's readers have no attempt at its groups. They are still charged once, since a group lies under one combine at a time, `price` refuses them those groups, and `split` moves their attempts down before it frees the groups.
- No failure, lapse or cancellation takes an attempt away. A merge recounts the union from the attempts, and a rerun has no room until its charges match the digest in its order.
- An outcome exists only once its entry applies.

The kernel cannot show that:
1. keys are made only from a `Grant`, and the caller names the machine's true enrollment;
2. `Terms.HighestLimit` is at most the cap;
3. the directory never opens a dropped job again, skips no merge, and never gives out enrollment 0, which the roster uses for "not merged";
4. the runs over one input form one chain. `Charges` trusts that its job has ended, was itself given its charges, and was not restored from a backup that lacks later ones. Two reruns of one job would know nothing of each other.

While an upload is unfinished, draws keep to the cap's share of what is stored, but a merge reports an overrun only above the whole cap.

## 2. One result: holds in memory
`report` calls `accept` only for an open task, no verdict leads back to open, and the bytes lie in a list that only grows. A merge or a dispute changes the verdict and keeps the bytes.
That an acknowledged result survives a crash, and that a read sees every acknowledged one, is up to the log and its reader.

## 3. Independence: holds for owners as they are known
`price` refuses an owner a second attempt at a task, a combine over a group that it drew, and a group under a combine that it drew. So votes are distinct owners.
A merge voids all but one of an owner's votes at a task, and its vote at a combine over its own groups. A result that then lacks votes is checked again if the job still runs, and is only reported if it has ended.
With a quorum of one nothing is checked. `Faulty` is the reporter's word, so the extra vote binds only a machine that admits a failure.

## 4. Held, never widened: half is here
Nothing widens: `setLimit` refuses more than the terms allow, an owner over the cap gets no key again, and a finding stops dealing until `Resume` names it. The stated reason is not in the kernel.

## 5. Progress: cannot be told from the kernel
The kernel makes no retry, forms no combine and has no clock. It does finish a job as soon as nothing is unsettled, and only then. Two things in the deck can delay a card:
a deck of more than 1,024 cards gives up after 64 probes, which are the same until somebody draws; and a task with a withdrawn card cannot be drawn until the next sweep.

## 6. Placement: holds against owners, and is only recorded against the policy
A card follows from the seed and the count of draws, a spent number draws nothing, and every draw is charged. So an owner cannot look before it pays.
- It is a draw from the window, not from the job. An owner that times its requests chooses a stretch of groups, and the job's last cards are few. That is harmless only if group numbers say nothing about content, which the kernel cannot show.
- The policy sets the window, and chooses who is offered a deck of retries or combines, which may hold one card. So a hostile policy can steer. The transcript shows the window and each card, but not why a machine was chosen.

## Comments that misled
- The package said that a hostile policy "can cost time and budget and nothing else". It can also give tasks up, and steer as above. The comment now says which promises need no trust in it.
- "A command names a deck, never a card" passed over the deck of one card.
- "Attempts are never removed, and only `draw` adds one" passed over `split`, `inherit` and `Assemble`, which copy charges, and `inherit`, which throws away parts that do not match.
- "`price` refuses it a second" did not say that the owner's other machines may be handed the same attempt.

## Checked afterwards, in the rest of the code
The four things that the cap needs from outside are there: `custody.Release` takes only an applied outcome, `HighestLimit` divides the cap, enrollments count from one,
and the directory keeps an input's runs in one line and refuses a rerun after a restore that lost charges.
