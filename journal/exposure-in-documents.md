# Exposure in documents and bytes

*This still holds.*

## The problem

The cap counts groups, and a customer thinks in documents. With a family of 1,500 among the 6,046 messages of the SpamAssassin
corpus, the demo said that an owner had read 0.2% of the job. Counted in documents it is 24.9%, and in bytes 20.1%.

## Which unit the cap counts

The ledger still counts groups: a draw is fair only between equal cards, and a ledger that weighed them would need each group's
size. The customer's tool knows the sizes, so it does the rest.

- `plan` and `submit` add up the cap's largest groups, by documents and by bytes apart. That is a bound, not an expectation.
- `audit` adds up the groups that each owner was given.
- A family that is over the cap's share of the documents is refused. One no larger than an ordinary group is let through, or every
  small sample with an attachment would be refused.

## Making groups even

`experiments/even-groups` on the same corpus, with five documents to a group and a cap of 0.5%. "Cut at h" closes a group before it
passes h times the mean bytes of five documents. Spread is the standard deviation of a group's bytes over their mean.

| way | groups | spread | p99, in means | worst documents | worst bytes |
|---|---|---|---|---|---|
| in order, no cut | 1,210 | 1.04 | 5.6 | 0.50% | 4.56% |
| in order, cut at 2 | 1,337 | 0.72 | 3.0 | 0.50% | 3.55% |
| **in order, cut at 1.5** | 1,405 | 0.69 | 3.0 | 0.58% | 3.87% |
| in order, cut at 1 | 1,579 | 0.70 | 3.1 | 0.58% | 3.87% |
| largest document to the lightest group | 1,210 | 0.56 | 3.0 | 0.50% | 3.58% |

The worst case of every cut is set by single large messages, which no grouping can divide. The rows differ there only because the cap
rounds to 6 groups or to 7. Dealing by size is the most even, but it scrambles the order of the results and scatters the second pass's
reads, and its p99 is no better. Cutting in order keeps both. 1.5 has the least spread of the cuts.
