# Lists record each row, and a fold says which rows are sound

*This still holds.*

## The problem

A function without `each` labels a family together, so a row is wrong once its family gains a member or a text changes. Release `525c1981` guessed which family of an earlier batch a row belonged to, from the shape of its name (`F7` may be a counter, a UUID is not) and from a count of its texts. What had changed came from job folders, which a colleague lacks.
Four rounds of special cases made that 1,118 lines, and left five known issues, three of them wrong rows with exit code 0. A model's study traced them to one cause: the lists were already ordered, shared and guarded against races, and held the wrong facts.

## The design

- A list has each row's ID, text, name and direct parent or family, and whether the job sent it, kept it, ran it beside its family or left it. That is 25 bytes, or 33 with a parent. A family that is left, and is on record just so, is not written again, so a growing export costs only what it adds.
- A matter is the batches that are linked. Folding their records gives each document's latest text and tie, and the ties give the families. A family's version is the sum of the hashes of its members' IDs and texts.
- `submit` runs a family at home if its last run had another version, and refuses if the batch lacks members. `results` folds again, and compares each row's version with the present one.

## Options

The first three are the study's.

| option | result |
|---|---|
| an object on the servers for each matter | not needed, since the lists have all that it would |
| typed outputs, keyed by document | existing modules must keep working |
| go on by names' shapes and counts | each fix made another bug: counting a corrected orphan by its ID hid a missing sibling |
| record only the top of each family | a nested parent that comes late, or moves, takes its own attachments with it. That needs the direct parent |
| store each family's present version at `submit`, so that `results` needs no graph | two batches that open at once, or one whose function has `each`, would each store a version that the matter never had |
| fold the whole matter at `submit`, as `results` does | about 60 bytes for each document of the matter, which has no bound. `submit` instead streams the records past tables of its own input |
| in `results`, that streaming for each job | 52 weekly batches would take 52 passes over 52 lists |
| HMAC for the digests, as the lists' other sections have | a login with no key makes lists under its own, and two keys' HMACs cannot be folded together. The digests are instead enciphered under the list's key. Whoever holds a list has that key, and could test guesses against either |
| keep a list's record out of `results` for a job that is read alone | its rows would look sound after a colleague's batch. So they are `outdated`, which changes that command's exit code |

## What is still asked, and why

Whether this week's `F7` is last week's cannot be read from the bytes. Shared rows link two batches. A placeholder under one ID could so link two matters, so a link also needs as many equal rows as changed ones. That count only ever leads to a question.
A batch of nothing but corrected texts shares no row. To link it because its texts resemble the earlier ones would drop rows in silence wherever an export gives its IDs to other documents. So `results` refuses such IDs, and takes `--one-matter`.
A family that has every earlier text under new IDs is not asked about, since the answer `--other-matter` would also unprotect the families that the earlier job kept. One text alone does not count so.

## Wrong guesses

- `--wait` first counted outdated rows. A script that reruns each batch in turn then stopped at the first. It now tells only how the job itself came out.
- `--with run` first kept a document's replaced row, with a problem. The documented overlay has that flag, and would have exited with 7 after any correction.
- A batch whose function has `each` was first asked about any shared ID with an earlier job's family. That would stop every later table that counts its rows from 1.
- A job of no groups ends with no grant, so it first passed for one that nobody read, and its repeat made another.
- No member could leave a matter. A model that tested it took an attachment out of a mail, and got the old label and a row for what was gone. A mail states all of its attachments, so a record now says which mail each came from.
- Under `--other-matter` a known member first ran beside its family, and so kept the row of the other matter. It now gets its own.
- `results` first made records only from the folders that it was given, so an earlier release's first batch looked sound beside its second.

## Cost

On four cores of a host whose load was over 100, in turn with `525c1981`. Families have three members, the function lacks `each`, and the grown export adds a tenth. The figures include the new rule for what was sent before, which came at the same time.

| `submit` | processor seconds | at `525c1981` | MiB | at `525c1981` |
|---|---|---|---|---|
| 1,350 documents of 1 KB | 2.0, 2.2, 2.1 | 2.1, 3.9, 2.2 | 89 | 86 |
| 81,000 | 11.4, 13.4, 13.2 | 7.4, 10.4, 8.1 | 215 | 141 |
| grown to 90,000 | 6.7, 7.2, 7.0 | 8.0, 7.7, 7.8 | 141 | 96 |
| 2.7 million short ones, one run | 152 | 100 | 321 | 351 |
| grown to 3 million, one run | 119 | 97 | 466 | 421 |

By itself, making the record of 2.7 million rows took 9 s on the clock, most of it to read their names again. Making and judging that of 3 million took 8 s and peaked at 348 MiB. It comes before the search for known texts, and leaves 2 MiB behind: the 466 MiB were that search's.
Keeping the names from the scan would save the second reading, and hold 48 MB more through that peak.

## Earlier releases

Their lists have no record. The folder has the IDs, the texts' digests and the families' top names, so a record is made from it when it is needed, and is not stored. Without the folder, a list of version 5 proves a family whole by the sum of its IDs, and otherwise the customer is asked. None of the old excuses is left.

## Tests

`TestEveryRowOfARandomHistoryIsThatOfTryOnTheFinalStateOrHasAProblem` runs real processes, and `TestTheFoldAgreesWithATableOfTheMatter` 300 histories against a plain table.

The question and the new jobs changed what some tests set up.

| test | port |
|---|---|
| `TestNewMembersAreNotRunWithAPartOfTheirFamilyInAnyProfile`, `TestAKeptFamilyStaysKept`, `TestBatchesThatAreReadTogetherHaveTheRowsOfWholeFamilies` | another matter with the same names is first refused, and then passes with the flag. The first batch, read alone, now has outdated rows |
| `TestALaterBatchsRecordServesOnlyIfTheSameFunctionMadeItOfAllMembers` | its partial batches are now refused, so it makes one through a function with `each` and a rerun |
| `TestKnownDocumentsInNewFamiliesAreNotLeftOut` | the regrouped family runs at home, where it was refused |
| `TestAResavedTableNeverGetsASecondBudgetAndAnotherMatterIsSent`, `TestFilesAreKnownUnderAnotherEncoding` | each counts the jobs that sent anything, since copies now get a job of no groups |
| `TestKnownDocumentsAreSentOnlyOnAFreshBudgetThatIsNoRepeat` | a copy may give `SendNew`, and must then be kept |
| the two tests of the advice to `try` a batch with nothing to send | they check that job's rows against `try` |
