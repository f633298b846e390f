# Compressing and padding each group

## The problem
Input was stored and sent at its full size, and each group is sent at least twice. The target was 40% on real mail. But a compressed length says
something of the text, and placers see lengths.

## Options
`experiments/padding` on the 6,046 emails of the SpamAssassin corpus (32.5 MB), in the 1,405 groups that `submit` makes of them. A figure includes 61 bytes of
framing a group. "Bits" is the entropy of one padded length at the fastest level. A speed is one core's, from the best of five tries for each group.

| lengths in a doubling | zstd fastest, 243 MB/s | default, 165 MB/s | better, 153 MB/s | bits |
|---|---|---|---|---|
| 1 | 48.5% | 46.7% | 45.8% | 1.8 |
| 4 | 36.7% | 35.2% | 34.4% | 3.6 |
| **8** | **35.0%** | 33.6% | 32.8% | 4.6 |
| 16 | 34.2% | 32.8% | 32.1% | 5.6 |
| 32 | 33.8% | 32.5% | 31.7% | 6.5 |
| no padding | 33.4% | 32.1% | 31.4% | 10.3 |

A real `submit` of those emails stored 11,379,998 bytes, which is 35.0%.

## The choice
The fastest level, since filling 1 Gbit/s takes 360 MB/s of mail and the default level would need over two cores for that alone, to gain 1.4 points.
Eight steps. Sixteen was built first, and shows a bit more for 0.8 points. Four meets the target here too, but these neighbours in a folder are more alike
than the documents of many groups will be, and four would leave little room for that.

No dictionary is shared. One trained on the job would put text from other groups in every reader's hands.

A group that compression would not take down a step is stored as it is, so a record never exceeds a bound that follows from its plaintext's length. The header needs
that bound before any group has been read. A record declares its plaintext's length and the decoder stops there, since a group's first reader holds the key and could
seal a bomb for the next.

## What held up the upload
It was not compression. Sealing 977 MB of those emails from JSON Lines, with four threads on a host at a load average of 70 to 130:

| CPU seconds | all | zstd | JSON | the scan before it |
|---|---|---|---|---|
| `encoding/json`, which passes over a string four times | 25.6 | 7.6 | 13.8 | 21.2 |
| `go-json-experiment/json` | 17.3 | 8.4 | 4.4 | 5.9 |

A real `submit` of that file with four threads then sent its 342 MB in 3.6, 4.1 and 6.8 s at a load average of 50, which is 0.76 Gbit/s at best, or 2.2 Gbit/s of documents.
The target of 1 Gbit/s is missed there. On that host zstd ran at half of the speed in the first table, and it is half of the work, so idle cores may well reach it. That has not been measured.
