# A collection is taken as it comes

*This still holds.*

## The problem

A law firm's folder of mailboxes, PDFs and Word files was refused, and an attached PDF had a row with no label. The text had to come out through well-kept libraries, with no cgo,
at least twice as fast as from Python's `mailbox` with `pypdfium2`, and with no file able to stall the command or to get a second budget. **The speed was missed:** only readers of our own reached it, and libraries come first.

Times are from four cores of a host with a load of 100 to 240. A file *matches* if its text has 95% of the distinct words of another reader's.

## PDF

One core, on the 54 PDFs in FreeEed's export that are named `.pdf`. The export has Tika's text for 48.

| reader | seconds | match | |
|---|---|---|---|
| pypdfium2 5.16, the peer | 3.3 | 40 | |
| PDFium as WebAssembly, by `klippa-app/go-pdfium` 1.22 on wazero, in one instance | 5.8, after 5.1 to compile | 40 | a model's study proposed it. Nothing can stop it |
| the same with a fresh instance for each file, and the checks for scans and comments | 7.7 | 40 | |
| the same, where wazero can interrupt it | 22.6 | 40 | it asks Go at every loop |
| **the same, in a process that can be killed** | 7.3 | 40 | chosen. It compiles once, in 3 s on four cores, and then starts in 0.2 s |
| `ledongthuc/pdf` | 2.0 | 23 | seven errors |
| `pdfcpu` 0.16 | 1.3 | | it only parses and unpacks, and gives no text |
| `giraffesyo/pdf` 0.8 | | | it needs Go 1.27, and was not run. Try it once we have that |
| our own, in `experiments/own-readers` | 0.49 | 40 | it draws nothing, and unpacks no image. It would be 2,000 lines of another's format for us to keep |

The eight that no reader matches are mostly Tika's faults, such as `corporation14` for a footer and a page's number. On other files, beside pypdfium2's text:

| | chosen | our own |
|---|---|---|
| Apache Tika's test files | 26 of 26 | 25 |
| pdf.js's test files, each of which once broke a reader | 425 of 463 | 394 |

Of the other 38, 33 get a problem for fonts that name no letters. PDFium gives the glyphs' numbers as letters there, which is now and then right, and mostly gibberish that must get no label.
By default the library lets PDFium at every file of the machine, so it is given none. It adds about 11 MB to the program, and 0.6 ms to a start.

## Office

| | chosen | why |
|---|---|---|
| DOCX, XLSX, PPTX | `encoding/xml`'s tokens | excelize adds 2 ms to the start of every process, sandboxes too, and in the study found 45% of one workbook's words. 82 of Tika's 83 test files match python-docx, openpyxl or python-pptx |
| DOC | `mscfb`, and the table of pieces | as the study found. Its reads are metered, and a count that it would allocate for is checked first |

Of the 177 PDFs and Word files in FreeEed's export, 160 match. Six have no text there either, and most of the rest are the PDFs above.

## Mail

For 82,560 mails in mailboxes, of which Python took 22 to 27 processor seconds:

| change | processor seconds |
|---|---|
| at first | 24.6 |
| looking for control characters eight bytes at a time | 2.2 fewer, by the profile |
| a mailbox stays open | 1.3 fewer, likewise |
| 128 MiB of untouched heap while extracting | 3 fewer, and half the time by the clock, measured with our own parser: there had been 320 collections |
| **those, tags as atoms, one buffer for all pieces, and mailboxes divided on all cores** | 12 |
| with our own parser of MIME in enmime's place, in `experiments/own-readers` | 7.7 |

Of 8,260 real mails the two parsers differ on three. With both of our own readers, in turn with Python:

| seconds | own readers | Python |
|---|---|---|
| 80 MB of mail and PDFs | 0.77, 0.81, 0.70 | 2.9, 2.6, 2.1 |
| ten times that | 6.4, 5.9, 5.7 | 17, 20, 16 |
| its mail alone | 3.2, 3.5, 3.3 | 8.2, 6.8, 7.4 |

[The product's times](../docs/performance.md#extracting-text) are about five times those with PDFs, and 1.3 times without.

## Limits

A job is found again by its documents. A deadline could give a slow file a text on one day and a problem on the next, and a repeated `submit` would then be another input.
So all but PDFium count steps of work, and bytes that are held. An offset that leads outside a file is a panic that makes it `damaged`.

Each reading may spend half of what is left, since one bomb at first took the rows of the attachments after it. The allowance follows the file's size, so that many small bombs cost little.
One hostile DOCX took 35 s, until tokens were charged for as well as bytes.

Only a clock can stop PDFium. Its limit is about 70 times what the slowest real file took, and the machine remembers the outcome for any file that needed a twentieth of it.
Another machine may still decide otherwise about such a file. Its `submit` is then refused as a repeat, so nothing is sent twice. Counting PDFium's own steps would end that, but the library does not hand out its module to be rewritten.

## One budget

The record has both forms of a mail. For a native file it has the text and the file's SHA-256, and so knows it under any later extractor, also as an attachment.
The bytes themselves were not taken: two PDFs share their fonts, and 95 letters of a kept one would keep the other at home. Lists of earlier releases have only the bytes, so those are read for them alone.

## Who gets what

| question | chosen | why |
|---|---|---|
| the built-in classifier | extracted text if the input is a collection | a new user's first command must work, and every such input was refused before, so no label changes |
| a mailbox or archive | a folder, for every function | each message is then the same document as its `.eml`, and the check for Capline's own files sees into archives |
| a stray table or a text in another charset | a row with a problem, but only in a collection | elsewhere it shows that the wrong input or encoding was given, and sending the rest would spend their budget |

## What went wrong

- A mailbox whose lines end in CR, and one whose messages have no header, were each read as one message. Generated variants showed the first, and FreeEed the second.
- A DOCX with no list of its types passed for an archive, and its XML got a label. Office is now known by any of its usual parts, and a file in which no words are found has a problem.
- A scan with a Bates number has text, so a page is judged by the area of its pictures. At first they had to cover 70% of it, which [missed scans with margins](bugs/inputs/scan-with-margins-is-labelled-by-its-stamp.md).
