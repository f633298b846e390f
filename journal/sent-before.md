# One rule says what was sent before

*This still holds.*

## The problem

Each upload has a cap of its own, so a text that is sent twice has two budgets. Release `525c1981` knew a changed text by its core and two runs of 48 letters, under four rounds of special cases.
300 texts that came back cut to half gave one owner 212 against a cap of 150. A model's study measured the rest on real mail: 58% of copies with one word in twenty edited were found,
8% of new mails and a quarter of new contracts counted as sent where the docs said one in a thousand, and most replies that quote a kept mail were sent.

## The rule

A list has up to 16 runs of 16 letters from each text's body, with their places, and a digest of the whole. The body is what a sample does not show over eight texts to have.
Runs are chosen by rarity, a run that *n* texts have weighing 1/*n*³, and lie closest at the start. A row is laid over a listed text where those marks agree.

| evidence | the row | counts |
|---|---|---|
| sure | has the text intact, or seven eighths of the marks that lie on it | always |
| edited | has three tenths of them, in step and from end to end | if one row in 32 gives as much, or the text was kept |
| half | shares half of the lesser body, or all of a body of a few words | if a quarter of the rows give as much, or half of the listed texts have returned |
| alike | has what the text shares with others | then too |

Under a document's own ID, in a matter that has come back, any evidence counts. A text that is only a part of over 32 rows is a disclaimer.
What no owner may read also has a passage of 64 letters at every 32nd, so any 95 letters of it keep a row at home.

**Why the weaker evidence needs a share of the batch.** New mail gives it too. Of SpamAssassin's other threads, 3% share half of a sent mail's body: by a quotation under a new subject, or by a sender's headers.
The release flagged 0.2% of those on most splits, since it saw neither. The price is that a few edited copies in a large new batch pass.

## Results

`scripts/corpora.py` makes the corpora, and `go test ./internal/customer/sent -run Measure -v -corpora DIR` measures. Half of the threads are sent.
The constants were tuned on the splits `a` and `b`, and these figures are of the split `held out`. Its recall was looked at twice before the last run, and once led to a change: the digest of the whole text.
The corpora are the same for all splits, so this is no test on other mail.

Percent of changed copies that are known under new IDs, **release → now**:

| change | Enron | SpamAssassin | Enron, 7 among 100 new | SpamAssassin, likewise |
|---|---|---|---|---|
| prompted and stamped | 100 → 100 | 100 → 100 | 100 → 100 | 100 → 100 |
| pages restamped | 91 → 100 | 96 → 100 | 84 → 99 | 55 → 98 |
| three words edited | 66 → 100 | 94 → 100 | 39 → 92 | 51 → 98 |
| 5% of words edited | 59 → 100 | 77 → 100 | 19 → 93 | 22 → 97 |
| 2% of letters misread | 39 → 99 | 48 → 100 | 5 → 88 | 5 → 94 |
| wrong encoding, and a prompt | 16 → 100 | 20 → 100 | 1 → 100 | 1 → 100 |
| body quoted in a reply | 63 → 90 | 83 → 95 | 26 → 43 | 11 → 75 |
| cut to half | 0 → 74 | 0 → 69 | 0 → 62 | 0 → 42 |
| cut to a quarter | 0 → 53 | 0 → 12 | 0 → 41 | 0 → 10 |

[A later change](bugs/budgets/small-vocabulary-counts-as-sent.md) raised the last column by up to two points. Half of a raw mail is often only its header. Percent of **new** documents that count as sent:

| | Enron | SpamAssassin | contracts | form letters | notices |
|---|---|---|---|---|---|
| other threads | 8.2 → 3.9 | 9.4 → 0.05 | 26 → 0 | 0 → 0 | 100 → 0 |
| the later half by date | 4.1 → 0.6 | 0.15 → 0 | 25 → 0 | 0 → 0 | 100 → 0 |
| other threads, if only 100 documents were sent | 0.05 → 1.6 | 0 → 0.6 | 0.1 → 0 | 0 now | 100 now |

The last row is worse than the release's on mail. Its notices are five of each form, which look like restamped copies.
On five further splits, run before the last changes, no figure was above the release's: Enron 4.4 to 6.0 against 7.9 to 9.6, and SpamAssassin 0 to 3.6 against 0.3 to 8.6.

With 1% of SpamAssassin kept, 130 replies quoted a kept mail. The release sent 61 of them in the same batch and 115 in a later one, and now none is sent.
That keeps a further 3.8 and 13% of those batches at home (3.7 and 6.6% for bodies alone), against 0.5 and 0.2%.

The time is that of `BenchmarkMail`, on one core of a busy machine: 11,900 → 10,100 mails a second are recorded, and 7,800 → 8,600 compared.
A list takes 170 to 350 bytes a document, against 61: 24 for the record of rows, and a twentieth of the letters for the imprint. [Sketches have since lost a sixth](one-job-in-slices.md#where-the-customers-time-goes).

| 3 million documents, on four shared cores | release | now |
|---|---|---|
| of 260 bytes, first submit | 103 s of processor, 349 MiB | 168 s, 374 MiB |
| a further 3 million | 318 s, 380 MiB | 403 s, 377 MiB |
| the first, cut to 60% | sent again; 548 MiB | refused; 456 s, 368 MiB |
| in families, grown by a tenth | 421 MiB | 394 MiB |

Each was run once, before the last changes to the rule. Runs are counted among 65,536 rows at a time, and a search takes six million marks at a time, which is how the prototype's 1 KB a document became a constant.

## What each change gained, on the split `a`

| change | by itself |
|---|---|
| the study's rule, half of the lesser text, with boilerplate found by words | edited 99.7%; cut to half 66 and 48% (Enron, SpamAssassin); new 5.5 and 3.1% |
| each mark's place, and laying the row over the text | cut to half 74 and 66%. But 40% of Enron's later half counted as sent: 734 notices had part of one sent mail, which passed for a returning export |
| a text that over 32 rows resemble gives no evidence | that fell to 0.6% |
| edited rows need one in 32 | new SpamAssassin 1.3 → 0.4% |
| sure needs a quarter of the text, or the row's body | 0.4 → 0.1% |
| marks on the numbers of a notice | edited Enron among new mail 77 → 85%. A sixth of that corpus is one program's notices |
| marks at cubic steps, not square | SpamAssassin cut to half 66 → 70% |
| looser limits for edited | edited among new mail 89 → 96% |
| 1/*n*² in place of 1/*n*³ | a point or two more recall, and every short mail of a sender with a long disclaimer was known. Not taken |
| hits must be in step, and beyond what the row's stray hits make chance | texts of 13 words' vocabulary: hundreds of false alarms → none in 33,000 |
| runs of 32 letters where all short ones are common | edited copies of those 2 → 300 of 300. For every text with little body, they flagged 8% of SpamAssassin, so they must be mostly rare |
| a quorum by texts where the list is the smaller | with 1% of raw mail kept, 12.3 → 3.9% of the batch stayed at home |
| no charsets are tried on binary documents | `BenchmarkNoise` 8.9 → 2.4 s, against the release's 5.9 |
| no passages in a raw mail's routing | 16.0 → 12.3% |

## Options that lost

The first five are the study's.

| option | why |
|---|---|
| MinHash | at a similarity of 0.8 it finds 15% of quoted copies and flags 99% of new form letters. At 0.5 it flags 26% of new Enron mail |
| containment with no weight for rarity | it flags 54 to 91% of new mail |
| one budget in the ledgers for a matter | copies raise the total that the cap is a share of, so it still needs a detector |
| dealing a copy to the earlier readers | it changes the kernel and the audit, and ends random placement |
| the study's prototype | edited 97 and 100%, cut to half 71 and 56%, new 7.4 and 3.4%. It failed ten tests, kept the old rule for short texts, and needed 1 KB a document |
| running a small share of doubts at home with no flag | the docs promise exit code 6 for known documents among new ones, and programs go by it. It would start a large model on up to a quarter of a batch unasked, and Go programs cannot do it. The refusal names `--only-new`, which does just that |
| reading an earlier release's upload back to list it again | it downloads the whole upload unasked, and lacks what was kept or deleted. Repeating the submit has all of it, and costs one pass |

## Copies within an upload, and parameters

A stamp is now any short line that has a number, or that different texts have, in any language. The list of English words went. So form letters that differ in such a line share a group, which does no harm.
One test demanded the opposite, and now demands that tables of figures stay apart. `--send-copies-of` takes only boilerplate for a stamp, since "PIN 7731" passed for one at first.

The list has the upload's imprint, without what over a quarter of its texts have. So every profile checks parameters against every upload, and nothing is counted when it does.

## Wrong guesses

- That the tests' random words were the hard case. Their vocabulary of 13 words was: everything is boilerplate there, and every body is chance.
- That a quorum could be a share of the smaller of the list and the batch. Chance finds grow with the batch.
- That a mail's attachments could be further forms of it, with no rule for footers. One attached disclaimer made a whole batch known. And that the rule could then hold for kept texts too: a kept attachment that came back in 40 mails was sent.

## Earlier releases

`internal/migrate/sentv5` is the release's matcher, with its tests. Their writer lives on only in those tests. The tests of false alarms and of kinds that must be found run against both matchers.

Repeating such a job's submit lists its documents again, and the cluster keeps that as a sealed *supplement*, which every profile fetches. At first it stayed in the profile that made it, and a colleague's batch then sent a reply to a kept mail.

| where a supplement goes | verdict |
|---|---|
| in the parts that follow the job's list, as the lists of kept IDs do | the cluster replaces no part, so two profiles that shared theirs at once would leave a damaged one for good. Each part would also pass through the directory's log, and a deleted job takes none |
| under a random name | each try that is cut off leaves parts that count against the quota |
| under a hash of its bytes and of the names of the job's other supplements | chosen. Parts under one name are equal, a try that was cut off is carried on, and repeating the submit replaces one that the store has damaged |

A supplement that cannot be read stops a submit, as a list does.
