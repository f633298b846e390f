# Compressing and padding each group

## The problem
Input was stored and sent at its full size, and each group is sent at least twice. The target was 40% on real mail. But a compressed length says
something of the text, and placers see lengths.

## Options
`experiments/padding` on the 6,046 emails of the SpamAssassin corpus (32.5 MB), in the 1,405 groups that `submit` makes of them. A figure includes 61 bytes of
framing a group. "Bits" is the entropy of one padded length at the fastest level. A speed is one core's, from the best of five tries in a row
for each group. That flatters all three: in a real upload the fastest level gives about 125 MB/s.

| lengths in a doubling | zstd fastest, 232 MB/s | default, 176 MB/s | better, 123 MB/s | bits |
|---|---|---|---|---|
| 1 | 48.5% | 46.7% | 45.8% | 1.8 |
| 4 | 36.5% | 35.0% | 34.4% | 3.6 |
| **8** | **34.7%** | 33.4% | 32.8% | 4.6 |
| 16 | 33.9% | 32.6% | 32.1% | 5.6 |
| 32 | 33.5% | 32.3% | 31.7% | 6.5 |
| no padding | 33.2% | 31.9% | 31.4% | 10.3 |

A real `submit` of those emails stored 11,298,078 bytes, which is 34.8%.

## The choice
The fastest level, since filling 1 Gbit/s takes 360 MB/s of mail and even that level needs nearly three cores for it. The default level would gain 1.3 points.
By itself the fastest level leaves a block without repeats as it is, so 1 MiB in base64 took 1.44 MB. With its literals coded it takes 1.18.
Eight steps. Sixteen was built first, and shows a bit more for 0.8 points. Four meets the target here too, but these neighbours in a folder are more alike
than the documents of many groups will be, and four would leave little room for that.

No dictionary is shared. One trained on the job would put text from other groups in every reader's hands.

A group that compression would not take down a step is stored as it is, so a record never exceeds a bound that follows from its plaintext's length. The header needs
that bound before any group has been read. A record declares its plaintext's length and the decoder stops there, since a group's first reader holds the key and could
seal a bomb for the next.

## What held up the upload
At first it was not compression. Sealing 977 MB of those emails from JSON Lines, with four threads on a host at a load average of 70 to 130:

| CPU seconds | all | zstd | JSON | the scan before it |
|---|---|---|---|---|
| `encoding/json`, which passes over a string four times | 25.6 | 7.6 | 13.8 | 21.2 |
| `go-json-experiment/json` | 17.3 | 8.4 | 4.4 | 5.9 |

A real `submit` of that file with four threads then sent its 340 MB in 3.6 to 6.8 s, over six runs at load averages of 20 to 50. That is 0.40 to 0.76 Gbit/s on the link,
or 1.1 to 2.2 Gbit/s of documents, so **the target of 1 Gbit/s on the link is missed** for mail in JSON Lines.

The roofline: four cores have 11 ms for each MB of the 360 a second. zstd takes 8, which leaves 3, and reading and parsing take 6. Parsing a line in one pass, or keeping the scan's
unescaped text, would save about 2 and 4. Neither has been built. Compressing less would fill the link, and end no sooner.
