# Whole documents, in windows

*This still holds.*

## The problem
A model's study of `525c1981` found that a model read 28% of a real collection's tokens. All four long documents that mention arbitration did so only after the cut.

## Finding the windows
Tokens have no places in the text, and three kinds of tokenizer would each have had to learn them. So a window is the longest text that fits, found by a search from the last window's length, to within a 32nd.
That is exact for any tokenizer, heading or prompt, and gives places in characters. A test holds it to 16 tries a window.

## Which window wins
A label's winner has no default, since `["No", "Yes"]` would then silently mean the opposite of `["Yes", "No"]`. The first window with an answer is no rule for the other types: small models answer in nearly every window.
Four facts were planted in each of four texts of 36 KB, and asked for in six fields, with SmolLM2-360M. Some window had the right answer in 12 of the 24.

| the window with | right |
|---|---|
| **the highest mean log-probability of its tokens** | 11 |
| the highest least one | 11 |
| the highest sum, or sum of the first three | 9, 9 |
| the highest first one | 5 |
| the lowest probability of `None` | 1. This was the guess that seemed best |

With one sentence at the end of 100 KB of mail, that model's `integer` field gave the planted 48213, and without the sentence a number that it made up. Its label said Yes with the sentence and without, and its quote was another window's.
Any window can make a label win, so windows multiply a weak model's false alarms. With MiniLM the window nearest to a question is the last.

Later, two sentences were put at the end of four other documents of 100 KB, each with its own code and name. The questions were written before the one run, again with SmolLM2-360M.

| field | right, of 4 | without the sentences |
|---|---|---|
| `integer`, the code | 4 | a made-up number |
| `quote`, its sentence and place | 4 | another passage |
| `text`, the name | 2, of which one was cut by `max_tokens` 20 | no name, and never null |
| `boolean`, whether it is mentioned | 4 | Yes in all 4, with the same scores in three |

The two wrong texts were the module's own instruction, "If the document does not say, answer None." A model that copies its prompt is sure of each token, so that window wins.

## The length of a result
It must show nothing that the sealed input's length does not. Fields have a fixed size. An embedder's vectors grow with the document.

| option | room for each Enron mail, which needs 2.8 of MiniLM's windows | |
|---|---|---|
| `varies` | about 3 | shows the count of tokens, and so how well the input compressed |
| fixed, at 16 windows | 16 | 1.6% of mails are too long. This was built first |
| fixed, at 128 | 128 | 197 KB a mail |
| 1 window a document, and 1 token a sealed byte | 3.9 | 15% of groups lack room |
| 2 and 1 | 4.9 | 6% |
| 2 and 2 | 7.9 | none, in 600 groups each of mail, contracts, letters and notices |
| 4 and 2; 2 and 4 | 9.9; 13.7 | none |

Those are from a simulation with the real tokenizer and zstd. The choice is 4 and 3, for slack: a document with no room fails, and its customer has to run it.
`try` compresses each group as `submit` does, so it gives the same rows.

The time limit is simply that of the most windows. It decides no result and costs nothing unless a module hangs, and a limit by the sealed length would stop texts that compress well. It is in the job's terms, and no factor that a worker applies, since the scheduler judges lateness by it too.
