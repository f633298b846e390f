# The manual is tried as a new user would

*This is a record of one trial.*

## The problem

The manual was rewritten from the code, and its text on Python, the converter, buckets and updates had never been run. Nor had the new features been timed through each interface.
A model that wrote none of the product followed it on real processes: `capline up`, six workers and SeaweedFS.

## What held

- **The README,** in a fresh clone and virtual environment, gave 300 Enron mails their labels, each from two owners. It had lacked the virtual environment, and that PyTorch brings 6 GB. PyTorch 2.13 and 2.16 gave the same model file, byte for byte.
- **A release** was built, signed, checked and published, and a running worker took it. It refused one under another key. `install` ran only against stand-ins for systemd.
- **A matter's rows equalled those of `try`** on the final export: with native files, a corrected mail, a lost attachment and copies; and with fields, windows, families, an included column, a rerun and a colleague's `finish`.
- **Deposits** gave the same rows after a reissued token, `--replace-key`, and a rotation with a batch waiting. Each earlier login was refused. Usage stayed as it was through the rotation and a `delete`, and owners' results added up to customers'.

[Four faults of matters](named-matters.md#found-later-on-real-processes) were found and mended. One of them lost rows with exit code 0.

## Attachments against loose files

Each case sent 200 texts beside or attached to 200 mails, and then a second batch with new mails. The very same texts were all known, from loose to attached and back, raw and extracted, in five corpora. New texts gave no false alarm, but for notices.

| second batch | loose | attached, raw | attached, extracted | the same, after the fix | right answer |
|---|---|---|---|---|---|
| 200 new notices of 20 forms, known | 65 | 200 | 0 | 200 | 0 |
| 20 texts, each in 4 restamped copies | 80 | 80 | 80 | 80 | 80 |
| in 6 | 120 | 120 | 30 | 120 | 120 |
| in 8 | 160 | 160 | 32 | 160 | 160 |
| in 10 | 0 | 0 | 0 | 0 | 200, but the rule takes those for a form |

A raw mail and its attachment are one row, so the same 65 are a quarter of the rows, and weaker likeness then counts too.
An extracted mail is also known by its source, which repeats a plain attachment, so five copies passed for boilerplate, and changed ones got a second budget. The first trial had only extracted mail, and so wrongly suggested that attachments were harmlessly lenient.

The fix lets a mail stand for its attachment in those counts. Its price is that the notices' false alarm now reaches extracted mail too. The other four corpora still give none.
Of 1,000 real mails after 1,000 others, 951 of FreeEed's ran at home before and after it, and 116 and 117 of SpamAssassin's.

## Timings

Seconds: the median of three runs in turn, the worst in brackets, and then the median processor time of the client and its children.
Client, cluster and store shared two cores of a host whose load was 85 to 120, so go by processor time. Workers were paused during each `submit`.

| | input | command | Python | Go |
|---|---|---|---|---|
| native files, `submit` | 20 files | 1.0 (1.1), 0.68 | 0.94 (1.1), 0.78 | 0.79 (1.0), 0.65 |
| | 2,354 files, 57 MB | 5.1 (9.4), 8.1 | 7.2 (7.8), 7.9 | 8.6 (9.1), 8.1 |
| fields and windows, `submit` | 200 texts | 14.1 (15.2), 14.2 | 14.3 (14.5), 14.2 | 14.1 (18.6), 14.1 |
| | 40,000 | 15.7 (15.9), 16.1 | 17.5 (17.8), 17.6 | 16.7 (17.9), 17.0 |
| a matter's first batch | 200 | 0.26 (0.37), 0.17 | 0.43 (0.46), 0.26 | 0.29 (0.31), 0.14 |
| | 40,000 | 2.6 (2.9), 2.3 | 2.2 (3.0), 2.4 | 1.8 (1.9), 2.4 |
| its second, half copies | 200 | 0.51 (0.65), 0.17 | 0.58 (0.81), 0.28 | 0.38 (0.54), 0.15 |
| | 40,000 | 3.6 (4.3), 3.1 | 3.1 (3.7), 3.2 | 2.4 (3.5), 2.9 |
| its `results` | 400 rows | 0.17 (0.19), 0.07 | 0.67 (0.70), 0.37 | 0.10 (0.11), 0.05 |
| | 80,000 | 0.56 (0.61), 0.63 | 0.94 (1.3), 1.1 | 0.48 (0.81), 0.51 |
| the same with only the login | 400 | 0.33 (0.37), 0.14 | 0.84 (0.95), 0.42 | 0.28 (0.34), 0.11 |
| | 80,000 | 0.93 (1.1), 0.98 | 1.3 (2.2), 1.4 | 0.76 (1.5), 0.76 |
| the same as Parquet in a bucket | 400 | 0.19 (0.20), 0.09 | 0.30 (0.33), 0.20 | no such call |
| | 80,000 | 0.61 (1.3), 0.69 | 0.69 (1.2), 0.78 | no such call |

The native files are FreeEed's mail, Word and PDF files. Texts have 50 random words. Fields are two, under SmolLM2-135M, and all else used the built-in classifier.
For `results` the command wrote Parquet, Python made a table, and Go only counted rows. The time that volunteers take over fields was not measured.

In processor time the interfaces are within 0.7 s of each other, but for 1.5 s in the large job with fields. Python adds 0.1 s to start, and 0.3 to 0.4 s when it returns a table.
The worst gap is common to all three: a language model's `submit` takes 14 s whatever its input. That is [the interpreter's trial](miscompilations.md), which compared 5 documents. It stays, since nothing else checks the compiler on the customer's own model.
