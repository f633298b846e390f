# Compressing and padding each group

*This still holds.*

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

## Filling 1 Gbit/s from four cores
**The figure is bytes on the link**, which is the harder reading: a link that carries mail at 35% needs 360 MB of documents a second.
**It is missed for mail in JSON Lines, and met for text that compresses little.** These are real submits, pinned to four cores of a host at a load average of 54 to 93, three runs each:

| input | the upload, s | on the link, Gbit/s | of the input, Gbit/s | peak MiB |
|---|---|---|---|---|
| the emails 30 times over: 975 MB of text, stored in 339 | 4.8 to 5.2 | 0.52 to 0.57 | 1.5 to 1.6 | 106 to 119 |
| base64 in lines of 76: a file of 616 MB, stored in 492 | 2.2 to 2.4 | 1.61 to 1.83 | 2.0 to 2.3 | 118 to 150 |

At load averages of 20 to 50 the mail had reached 0.40 to 0.76 on the link, before the changes below. The scan comes first, and is in none of these rates. For the mail it took as long as the upload.

**The roofline.** The mail's 339 MB take 2.7 s on the link, in which four cores have 10.8 s. In a profile of the upload's 18.9 s, zstd took 9.1, encryption and the stamp 0.7,
reading and parsing 6.8, and all else 2.3. So on this host even free parsing would leave 12.1 s, or 0.9 Gbit/s. Only compressing less would fill the link, and the job would start no sooner for it.

| change | before | after | |
|---|---|---|---|
| Unquote a string without checking it again: CPU seconds of the scan | 10.9 to 12.1 | 9.4 to 10.6 | kept |
| the same, of the upload | 17.7 to 18.5 | 16.3 to 18.0 | |
| That, and parse the next block while the scan takes the last: its seconds, at a load average of 110 to 135 | 7.4, 7.2, 8.6 | 5.7, 5.4, 12.0 | kept |
| Do not check a line's JSON again in the upload, where a checksum covers the text | about 2.4 CPU seconds | | not built: it takes a second parser |

**Memory.** Three million short documents peak at 335 MiB. Documents of 64 MB in JSON Lines peak at 556 to 628 MiB, which is over the 512: the line, its value, its text and the group are each a copy.
Documents of 30 MB peak under 400.
