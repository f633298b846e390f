# Other columns, sealed with the text

*This still holds.*

## The problem
A model's study of `525c1981` found that only 103 of 2,183 mails had their subject in their text. It was in the load file, with the sender, and neither could reach the prompt.

## Options
| option | why not |
|---|---|
| intake writes `From: ...` above the text | a prompt could not place it, a text could forge it, and the same mail with another heading would be known only as a changed copy |
| a new version of a group's plaintext | every worker would need it, and pieces, samples and `finish` all pass documents as bytes |
| **a mark, a line of JSON and the text, as one document** | chosen. Sizes, stamps, seals and reruns cover the columns with no change |

The mark begins with a byte that no UTF-8 text has. A file in another encoding could still begin so, and would then fill a prompt's braces, so intake refuses it.

## Two identities
| question | goes by |
|---|---|
| was it sent or kept, and is it a copy? | the text. A column that is prose is a further form of it, as a mail's source is |
| is the row sound, and is this the same job? | the text and the columns |

Counting every column as text would make all mail from one sender known. Counting none would let a body be sent twice by exchanging two flags. Ten words, and not mostly a list, is a judgement that was not measured.

## Wrong guesses
- It seemed enough to keep columns out of the lists' fingerprints. The same texts with other columns were then the same set, for which the search for kept passages is skipped. So columns count in the half of a fingerprint that tells a changed document.
- An earlier release's list has no such half, and a submit with columns was given that release's job. It no longer tries earlier modules.
