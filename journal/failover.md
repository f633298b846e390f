# Short stalls without needless elections

*This still holds.*

## The problem
Grants should resume within 0.5 s of a leader's death and 1.5 s of its freeze or isolation. Raft's timer fires at a random point
between one and two timeouts, so a timeout long enough for a saturated host misses the target half the time. It also draws from
`crypto/rand`, which rules out replaying a simulation.

## The design
Followers never tick Raft. The core times elections itself, in ticks of 25 ms.

- Heartbeats go every 100 ms, on a connection of their own, and wait for neither the disk nor the machine.
- A follower gives up on its leader after 750 ms of silence, or at once if the connection is closed. A false alarm is harmless, because the
  others refuse the pre-vote.
- Voters campaign in a fixed order, the first at 825 ms and the rest 100 ms apart. A voter that sees a worse log campaign goes at once,
  and one that supports a rival stands aside. Randomness is only for retries.
- A starved process skips ticks, so it does not blame the leader for its own pause.
- A leader that has heard no quorum for 825 ms answers its callers and names no leader, without waiting for Raft to depose it.
- A node that stops on purpose hands over first. Proposals that arrive meanwhile are held until the refusal can name the successor.

## Figures
From the fault until a new command is confirmed. Simulated: `TestStallsAreShort`, 100 seeds, three and five replicas. Real:
`-bench Stall`, mean of five, TLS on loopback, on an overloaded host.

| fault | simulated mean | simulated longest | real |
|---|---|---|---|
| death | 18 ms | 30 ms | 28 ms |
| freeze | 812 ms | 829 ms | 763 ms |
| isolation | 812 ms | 830 ms | |
| restart of all | 31 ms | 397 ms | 145 ms |
| death, 80 ms between nodes | 378 ms | 447 ms | |
| freeze, 80 ms between nodes | 1,172 ms | 1,247 ms | |

`TestSlownessCausesNoElection` holds one term for a simulated minute with 80 to 160 ms round trips, syncs of up to 1 s, applies of up to 2 s and
pauses of 300 ms. The commit benchmark fails if a leader changes, and never did at a load average of 200 on 32 cores.
A node with seven idle groups uses 1.5% of a core; it was 2.1% before their heartbeats were put on the same tick.

## What went wrong first
- At 80 ms, two voters with equal logs both won the pre-vote and then split the vote: 1.80 s at worst. Hence standing aside.
- A dead leader's last entry could arrive after its other connection had closed, and restart the full timer: 1.11 s at worst. Its
  messages are now ignored for 200 ms.
- A leader killed just after its election, before any follower had heard from it, cost 0.93 s on real sockets. A closed connection
  now also counts for the candidate that a replica voted for.
