# Spoiling each request in each way

*This still holds.*

Two tests spoilt the store's answers. One ran a job and a restore on real processes, and gave each request one random fault. The other gave every fault to single calls. Neither stalled a request, which costs 10 s a time.

`TestEachRequestOfAJobsLifeAndOfARestoreMeetsEachFaultAndNoSuccessIsFalse` runs the real S3 client in the simulator, on its clock. Each scene has one fault, and gives it to the first request of every kind in each step: submit, run, invite, revoke, restore and delete.
It fails unless each kind in `internal/lab/sim/testdata/requests.txt` met the fault. A request that only a failure brings about, such as the abort of an upload, is spoilt when it comes, and is not demanded.

- **It found no bug of the product.**
- **The commands' effects alone were too weak a check.** With listings believed blindly, or a deletion's error dropped, the story still ended well, since a later look made up for it. So each write, listing and deletion that succeeds is now held to what the bucket did.
  Both of those planted bugs are caught, as are a write that is believed blindly, and a request or a body with no deadline.
- **One failure can keep a later request from being made,** as when a swap puts off its search for old versions. The scene then lives another life, and spoils only what is still unmet.
- **Later it found one.** The time to join an upload's parts doubled with each stall, up to two hours, also for a small archive. An upload of one part now gets two minutes each time. Only the second seed stalls a request's repeats, or checks that the list is whole.
- **Shared data is uploaded, checked and left without a submit.** With a real module the scene hung, presumably since the sandbox's process stops the simulated clock. Ledgers sample their copies by lot, so a `HEAD` of a blob that the story writes and they copy need not be listed. A wider exemption had hidden the look at `archives/ended/`, which is no sample.
- **Small archives stopped going in parts,** once the ledgers' copies gave their size, and six kinds were never made. The rig now hides an archive's size until the joining of parts has been spoilt. A later life writes it whole, which is demanded too.
  The rig then demanded that a join be given up 11 s after its status, which is [a bug since fixed](bugs/results/assembly-with-long-pauses-blocks-results.md). That one request now has the same two minutes after its status as before it. Keeping 10 s for an upload of one part passed too, but that was the very case of that bug.
