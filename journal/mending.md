# Mending the release's bugs side by side

*A record of what was found at the commits that it names.*

Models that tested `7781b03` showed 171 bugs, and three more models found 32 further ones within the hour. Each area was then mended by one model, and others tried to break its fixes.

## What that showed
- **Nearly every area's fixes caused new bugs,** though its tests and scripts passed. The models that tried to break them found about thirty, most by running the same plain use on `7781b03` beside the new program.
  That comparison was the quickest test of all.
- **A bound that is new stops somebody who is honest.** A share for large replies stopped five audits, a quarter of the memory for modules had workers compile for ever, and half a second of tidying slowed every mark.
  Each had been tested with the abuse that it was made for, and with no ordinary load near it.
- **A rule for telling files apart swings.** Refusing any column that ties rows refused people and sizes, and excusing dates excused "MARTIN-000012". It took three turns, and a list of names still does part of the work.
- **Reading a file rightly changes its bytes,** which would have given it a second budget. Each such fix needed its old reading kept in `intake/earlier.go`, and one can still strand an upload of the last release.
- **"No bug, by reading" was wrong once in four.** K16 was excused because clocks must agree, and clocks that are all wrong do agree. A test found that at once.
- **A fix can take a script's trigger away.** Three scripts lose an acknowledged invitation as their set-up, which [can no longer be done](bugs/recovery/k10-restore-loses-invitations-placers-counts.md). Copies that take an unconfirmed one show their bugs on `7781b03`, and not now.

## What went wrong in the work
- Under a load of several hundred, a test of bad jobs was given a bound that grew with time. A model that checked it called that looser, rightly. The rest that it had outlasted is now made long, and the bound is as it was.
  A second check showed that nothing then tested the real rest, so that has a test of its own.
- Many Go tests were written after their fix, and only the scripts were seen to fail first. That is so for most of the customer's, and for some in each other area.

## A second pass
Three new models tested the mended program, and found 25 bugs. Five more tried to break the fixes, and found 21.

- **Reading files by rule of thumb still swings.** Most of the finds about files were sound inputs that the first pass's rules refused, or the same bug under another heading. Their fixes caused three more.
- **Rehearsals were the weakest place.** A copy of a cluster has the real one's name, keys and added placers, and each fix closed one road from it to the real one. Those that are left are known issues.
  They share a cause: nothing in a rehearsal's identity differs from a true restore's. The third pass took that up.
- **A fix for a hang broke a promise,** and only the independent check saw it: [a further place in a full hand](bugs/ledgers/stuck-job-fills-hands-under-a-new-leader.md). Its author had run the policy's tests alone.
- **Undoing each fix is a cheap check of its test.** Of 37 tests of the customer's worst bugs, two still passed, and were strengthened. So did a new test of a restore's keys.
- **Repeating tests on a crowded machine found [three bugs of the product](bugs/tests/k35-tests-that-fail-by-chance.md),** besides tests that rested on chance.
- **A wrong guess:** that any small fleet can be held by bad draws, as one test's was. 2,880 modelled jobs on 3 to 8 able owners all finished. That test had a fourth owner with no working sandbox, who counts toward the limit.

## A third pass
Three new models tested the whole program, and found 17 bugs, most of them old. Nine more tried to break that day's fixes, and found 38.

- **Fixes, and not the product's old code, are now the main source of bugs.** Two of three finds were a regression or a gap in a fix of the same day, and so were the finds in the fixes of those.
- **A cure can be worse than its bug.** Withdrawing a refused submit's list ended a false refusal, and [could give a second budget](bugs/recovery/refused-submit-counts-as-sent-after-restore.md). It was undone. A late deletion cannot be waited out, which K14 had already shown.
- **Failing safe ended a family where recognising could not.** Seven bugs gave a repeated `--fresh-budget` command a second job, each through another way of not knowing the first. Now a job that awaits its command blocks any that shares a document.
- **Keeping a rehearsal from the real placers stranded true restores' fleets five times** before one function stated the rule, with a test of all small cases. That test had no list from an earlier rehearsal, and the next find was just that.
- **The journal admitted a dozen leftovers that the known issues lacked.** A model that only compared the two found them, and each still showed. A fix that leaves something needs its row at once.
- **A lead can tempt a feature:** [an operator's deletion](bugs/ledgers/revoked-customers-jobs-stay-for-ever.md) was built, and taken back.
- **Under a load of 900 on 32 cores** `small-beside-large` missed its 10 s by 20. It passed at a load of 80.

## A fourth pass
Three new models tested the whole program, and found 10 bugs. Six more tried to break that day's fixes, and found 17.

- **CI refused the third pass** for a change to `submit` whose author had run the client's tests, but not the one that opens each release's data. Failing safe had blocked programs of the last release.
- **A fault test that failed once had an old cause,** and none of the six commits that were suspected: [a reason that waited for attempts to be late](bugs/store/broken-upload-is-not-named-after-an-election.md).
- **Turning a rule round drops what the old one knew.** Once only Capline's own output could be replaced, [a shard that its place had protected was lost](bugs/results/shard-in-the-jobs-folder-is-overwritten.md), and so were scripts' placeholders.
- **The finds grew milder with each turn.** The last fixes of the client caused three false refusals, and no loss. They did not grow fewer, so expect more, above all in the rules for lists of attachments.
- **10,000 seeds showed what 600 had not:** [copies in a sudden overload](bugs/scheduler/sudden-overload-makes-copies.md), in two seeds.
- **Placement and wrong clocks were checked on real processes** for the first time. Owners who timed the window got 1.30 to 1.36 times their share, where the bound is 2. One slow clock [could shut every placer out](bugs/ledgers/cut-off-ledger-with-slow-clock-shuts-placers-out.md).

## Leads
### Leads that nobody has followed
| where | suspicion |
|---|---|
| lists of attachments | Paths, `ABC4 (lease.pdf)`, `ABC4/ABC7` and `#13, #14` each split families once, with no message, before the last fixes. With numeric IDs and no family column, `Exhibits 1 to 5` and `10:30` are refused |
| `rerun --wait --json` | It once lacked `ended_ms` |
| batches | 3 of 70 random workflows had rows in two batches that `7781b03` had sent. The cause was not traced |
| `owners suspend` | It prints "Now suspended" for a merged name that is revoked, and stays so |
| placers' tokens | By the code, a damaged first ruling keeps a late ledger from reading later ones. An edit that only removes a later token was once ignored beside a damaged note |
| a salvage | By the code, a read error in a snapshot still drops that whole copy |
| call backs | `calledUntil` is never reset, so a machine that answers one and later dies may cost a spare read. After a missing key, one modelled job with very slow machines took 1,123 s where it had taken 226 |
| a worker | A suspension of 25 s during a slow download of a module doubled a job's time. The old transfer may never be cancelled |
| the policy | `isKeptAway` can put off the hour by a day for one suspended machine, and a new leader may miss an idle one |
| `login --share` | With `CAPLINE_TOKEN` in a fresh profile, it once left out an added placer |
| `cluster status` | It says that a ledger of `d5ed10f` cannot work with newer ones, though it does |
| recoded input | A damaged list of a released job is ignored |
| the check of clients' records | Nothing has checked the placement of retries, reruns or owners in league on real processes, nor the rules of the hour and the day |

### Leads that were followed, and changed no code
| where | what came of it |
|---|---|
| a resume's waiver | It is only in memory, but an election just after a resume changed nothing in 72 modelled runs: the raised limit leaves the job no reason to wait |
| `cluster status` | With the whole store hung, it always exits with 5 through a placer that started since, names the cause and advises `--config`, which answers. That is [the guard against rehearsals](bugs/recovery/rehearsal-placer-denied-its-copy-serves-real-ledgers.md). Letting the status through would show a rehearsal the real cluster's as its own |
| `quota --stored 1,5GiB` | It is refused. Every size goes through one parser |
| the safe copy of a config | After a restore its `--config` commands are refused, and say why. That is what keeps old ledgers out, so the manual was corrected |
| counts of work | A restore of a cluster that `7781b03` ran to the end has the backup's counts, 8 an owner of 16, since that release saved them nowhere else. After an upgrade the same backup gives all. Counting again would read every archive while the cluster is closed, and still miss deleted jobs, so the manual now says it |
| a small replacement ledger | A job must fit every ledger of its shard, or that one would run out. With 64 MiB a small job was admitted, and with 2 MiB it was refused with the numbers, though not with the ledger's name |
