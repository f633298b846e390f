# Overlays, and names for owners

*This still holds.*

## The problem

A review platform gives a DAT file and wants one back, keyed by its own column. `results -o out.dat` wrote comma CSV under `id`, one job at a time.

## Decisions

| question | choice | why not the other |
|---|---|---|
| Which formats take the input's name for the ID? | DAT and TSV | Scripts read `id` from CSV and JSON Lines today. `--id-heading` changes any. |
| A name such as `out.xlsx`? | Refused, unless `--format` is given | Writing workbooks is a large dependency, and a spreadsheet opens CSV. |
| Where do families come from? | A file in the job's folder, written at submit: 27 MB for 3 million documents | Reading the input again needs it, and its flags, to be at hand. Reading one row of each family at submit would delay every upload. |
| One ID in two jobs? | Refused, unless `--with run` | "The later wins" is a guess about which text is current. |
| Formulas? | An apostrophe after every separator and line break, in CSV and TSV | Quoting does not help: a spreadsheet that divides at `;` never sees the quote at the start of a cell. |
| Formulas in DAT? | Left as they are | An ID with an apostrophe matches no document on the platform. |

## Names for owners

One person with two names has two caps, so `Ann` and `ANN` are refused by the directory itself, where two operators cannot race. It folds every
name once for each call. An index would be quicker, and would cost memory for a call that is rare. Old logs took such names, so the command
carries a flag. `--names-from` refuses what looks like a table until its column is named: no rule can tell a header from a name.

An invitation that could not be written is reissued. Writing tokens before making the accounts was the other way, but it leaves tokens that
open nothing when the call fails, and does not help with a file that is lost later. Reissue stops once a machine has joined, since machines
present their invitation again after a restore, and would be shut out.
