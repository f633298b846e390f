# Bringing `capacity` back to the cost of `73d01d6`

*This still holds.*

**Problem.** With true lists, stamps, ledgers' copies and wiped memory, `capacity` cost the servers 8% more than at `73d01d6`. It was to cost no more.

Shares are from `perf` over all ledgers or all placers while the clock ran, on a 32-core host at a load of 50 to 180. Each is one run.
Two builds whose placers were nearly the same differed there by a tenth, side by side, so shares say more than totals. [Past runs](past-runs.md#real-fleet-against-73d01d6) and [the manual](earlier-figures.md#against-73d01d6) have those of an idle host.

## The account

Ledgers took two thirds of 31 µs a grant. No function of Capline's had 3% to itself.

| ledgers | % | placers | % |
|---|---|---|---|
| the kernel, on three replicas | 29 | writing to machines | 30 |
| the policy | 16 | reading and routing requests | 16 |
| collecting, wiping and allocating | 10 | uploads, and mapping packs | 10 |
| opening requests, and their stamps | 8 | copying records | 8 |
| keys, and sealing replies | 7 | settling verdicts | 8 |
| agreeing with each machine | 7 | calls for lots' winners | 5 |

## What each change gave

| change | measured as | before | after |
|---|---|---|---|
| 1. An urgent result waits for tasks that are nearly done, up to half a round trip and 250 ms. Behind its letter they had needed a request of their own | requests, thousands | 635, 738 | 565, 533, 575 |
| 2. An answer waits for a deal's input, and at a crowded placer input waits for the other answers | placers' µs a grant | 10.2 | 10.2 |
| 3. A household with no machine to answer a call is searched again only when a bid changes | ticks' calls, share of placers | 2.7% | 1.4% |
| 4. CIRCL's X25519 | `BenchmarkX25519`, µs, the least and the median | 46, 100 | 30, 67 |
| | agreeing, share of ledgers | 7.1% | 4.9% |
| 5. A batch's turns share one array of reports, and tables by machine double | marking, share of ledgers, together with less garbage from the kernel | 4.9% | 4.7% |
| 6. An image's integers are read from its buffer | loading archives, share of ledgers | 1.8% | 1.2% |
| 7. A call's buffer is sized once | what reading calls allocated, MB | 510 | 160 |

Change 2 shows nothing here, since a folder's input is always at hand. With a remote store it saves a write whenever a request has letters to two shards, which a fifth have in an overload. That was not timed alone.

With 1, 2, 3 and 7 and some work on the kernel, five runs in turn on an idle host took 133, 129, 118, 121 and 120 s of the servers, against 133, 118, 119, 119 and 119.
With all seven the median was 3% below the release's. It was cheaper in three pairs of five, one of them disturbed, so that shows the same cost and no gain.

[Two](server-cpu.md) [entries](cost-of-waking.md) had turned change 4 down, as a second implementation for 2%. It was now the largest gain left. A test holds it to Go's answers.
CIRCL marks the package as deprecated, since it wants X25519 itself replaced. If it goes, Go's can come back with no change of protocol.

## What did not work

| idea | what came of it |
|---|---|
| Profile-guided builds, from a profile of `real-fleet` | 21.6 and 10.6 µs at ledgers and placers, beside 18.9 and 10.2 without |
| The policy reads an entry's machines, holdings and tasks ahead, as the kernel does | Planning and settling were 19.7% of the ledgers before and after |
| The second count reads its groups ahead | 1.3%, and then 1.2% |
| The gate reads machines' channels ahead | Opening and sealing were 22.8%, and then 23.4% |
| Loans between placers leave a fifth as often, in `real-work` | Lending and the links' writers fell from 16% of the placers to 13%, and input would wait up to 40 ms longer |

**A wrong guess:** that the policy's removal of each holding from the front of a list mattered. It is 0.14%.

## `real-work` still misses

With 1 to 4 and 7 it cost 211 µs a grant on the busy host, where the aim is 150. A grant took 0.67 requests, where [the roofline](cost-of-waking.md#the-account) has 0.45.

| µs a grant | |
|---|---|
| writing to machines, and reading them | 31 |
| Go's scheduler and its monitor, at both servers | 26 |
| links and loans between servers, at placers | about 20 |
| the policy | 16 |
| the kernel | 10 |
| agreeing with machines | 8 |

The rest is in parts of under 10. Only fewer contacts and fewer rounds would take off a third, and both make results later.
