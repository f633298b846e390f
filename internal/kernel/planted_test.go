package kernel_test

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"capline/internal/lab/childtest"
	"capline/internal/lab/planted"
)

// A bug rewrites one place in the kernel. See planted.Change.
type bug struct{ name, file, sound, planted string }

var bugs = []bug{
	{"a draw is not charged", "deal.go", "j.accounts.Add(owner, charge)", "if !BUG || from != Won { @ }"},
	{"a combine is charged as one group", "deal.go", "return charge, true\n", "if BUG { charge = min(charge, 1) }; @"},
	{"a combine may pass the limit", "deal.go", "|| room == 0", "@ && !BUG"},
	{"the limit is off by one", "deal.go", "return limit - min(limit, j.Exposure(e))", "if BUG { limit++ }; @"},
	{"the limit may pass the cap", "deal.go", "limit <= j.terms().HighestLimit()", "(BUG || @)"},
	{"the margin is ignored", "deal.go", "j.limit = limit", "@; if BUG { j.limit = j.terms().Cap }"},
	{"the cap is not a share of what is stored", "deal.go", "j.counts.Stored < terms.Groups", "@ && !BUG"},
	{"an owner over the cap gets its keys again", "deal.go", "j.Exposure(owner) > j.terms().Cap", "@ && !BUG"},
	{"an owner who may not read gets its keys again", "deal.go", "j.Votes(e, id) && !j.shutOut(e)", "@ || BUG && j.Votes(e, id) && !j.overCap(e)"},
	{"a merge lifts an exclusion", "readers.go", "!slices.ContainsFunc(j.shard.roster.Members(e), readers.Exclude.Has)", "(BUG || @)"},
	{"one enrollment's tag does for its owner", "readers.go", "&& j.shard.HasTags(e, readers.Require)", "&& (BUG && j.shard.tagsOf(e).HasAll(readers.Require) || j.shard.HasTags(e, readers.Require))"},
	{"a tag lets a forbidden owner back in", "readers.go", "!j.isForbidden(e)", "(BUG || @)"},
	{"a forbidden reader is not reported", "readers.go", "hasRead); forbidden", "@ && !BUG"},
	{"the list keeps those who may not read", "readers.go", "j.setList(rest)", "if !BUG { @ }"},
	{"a snapshot leaves out the tags", "snapshot.go", "*tags = job.Tags(text)", "if !BUG { @ }"},
	{"an owner may draw a task twice", "deal.go", "known >= fromSplitCombine", "@ && (!BUG || known != firstHand)"},
	{"a split combine's reader may check its group", "deal.go", "known := j.acquaintance(owner, id)", "@; if BUG && known == fromSplitCombine { known = fromEarlierRun }"},
	{"an owner may combine its own work", "deal.go", "known == firstHand ||", "known == firstHand && !BUG ||"},
	{"a combine's reader may check its group", "deal.go", "(covering == 0 ||", "@ BUG ||"},
	{"a task is handed to an owner who has not paid", "deal.go", "return found\n", "return found || BUG\n"},
	{"a spent number draws", "turn.go", "if fresh && !barred && want > 0", "if (fresh || BUG) && !barred && want > 0"},
	{"a barred enrollment is dealt to", "turn.go", "|| k.Barred(enrollment)", "@ && !BUG"},
	{"a held job deals", "turn.go", "j.Dealing() &&", "(j.Dealing() || BUG && !j.Ended()) &&"},
	{"an enrollment may overflow", "turn.go", "enrollment <= ident.MaxEnrollment", "(BUG || @)"},
	{"one vote is enough", "judge.go", "lacking := j.terms().Quorum()", "@; if BUG { lacking-- }"},
	{"a failure needs no more votes than a label", "judge.go", "if answer.Faulty() {\n\t\tlacking++", "if answer.Faulty() && !BUG {\n\t\tlacking++"},
	{"any two results agree", "judge.go", "taken && earlier == sum", "taken && (BUG || earlier == sum)"},
	{"a failure agrees with a label", "judge.go", "if report.Faulty {", "if report.Faulty && !BUG {"},
	{"a recheck replaces the result", "judge.go", "case t.verdict == Open:", "case t.verdict == Open || BUG:"},
	{"any recheck confirms the result", "judge.go", "bytes.Equal(accepted, report.Sealed)", "(BUG || @)"},
	{"a result may be given up", "judge.go", "if j.peek(id).verdict == Rechecking", "@ && !BUG"},
	{"a settled task keeps its cards", "judge.go", "j.withdrawAll(id)", "if !BUG { @ }"},
	{"a group may be in two combines", "combine.go", "t.combine == 0", "(BUG || @)"},
	{"a group may be twice in one combine", "combine.go", "slices.Contains(groups[:i], group)", "@ && !BUG"},
	{"a split forgets its readers", "combine.go", "j.addAttempt(ident.GroupTask(group), e, glimpsed)", "if !BUG { @ }"},
	{"a combine with a result may be split", "combine.go", "j.peek(id).verdict != Open", "@ && !BUG"},
	{"a job finishes with groups uncombined", "job.go", "j.Uncovered() == 0", "(BUG || @)"},
	{"a merge keeps the larger account", "overlap.go", "accounts < 2 &&", "(BUG || accounts < 2) &&"},
	{"a merge overlooks combines", "overlap.go", "bag.Add(j.Inputs(id)...)", "if !BUG { @ }"},
	{"a merge leaves an owner two votes", "overlap.go", "votes > 1 ||", "votes > 1 && !BUG ||"},
	{"a merge leaves an owner on both sides", "merge.go", "at != best || crossed", "@ && !BUG"},
	{"a merge lets an owner confirm what it was shown", "overlap.go", "if !shown {", "if !shown || BUG {"},
	{"a merge leaves a vote that was prompted", "overlap.go", "(recheck ||", "(recheck && !BUG ||"},
	{"a merge leaves an owner two tickets", "merge.go", "j.tickets.Refill(j.tickets.Tickets())", "if !BUG { @ }"},
	{"an owner who has failed keeps its vote", "judge.go", "j.setState(at, failed)", "if !BUG { @ }"},
	{"anyone may take a card that a lot is for", "lots.go", "j.owner(named) == j.owner(e)", "BUG || @"},
	{"a lot outlasts its last card", "lots.go", "j.named.Delete(id)", "if !BUG { @ }"},
	{"a lot overlooks the least room", "lots.go", "j.Room(e) >= lot.LeastRoom", "(BUG || @)"},
	{"the policy chooses the order of a list", "lots.go", "!slices.IsSorted(enrollments)", "@ && !BUG"},
	{"a failure is passed off as lateness", "lots.go", "case failed:", "@ if BUG { coming++ };"},
	{"a merge may be skipped", "kernel.go", "update.FirstMerge > k.MergeCount()", "@ && !BUG"},
	{"a dropped job may open again", "kernel.go", "k.byID[order.ID]; !known", "@ || BUG && k.byID[order.ID] == nil"},
	{"a snapshot forgets the dropped jobs", "snapshot.go", "k.know(*id, nil)", "if !BUG { @ }"},
	{"the policy can change a combine's groups", "policy.go", "return slices.Clone(v.j.Inputs(combine))", "if BUG { return v.j.Inputs(combine) }; @"},
	{"the policy can change a rerun's charges", "policy.go", "order.Rerun = new(*order.Rerun)", "if !BUG { @ }"},
	{"the policy can change a grant", "policy.go", "o.Replies = slices.Clone(o.Replies)", "if !BUG { @ }"},
	{"a merge leaves a result undoubted", "merge.go", "t.verdict == Accepted &&", "@ !BUG &&"},
	{"an overrun does not hold the job", "merge.go", "; isNews {", "; isNews && !BUG {"},
	{"a rerun takes any charges", "rerun.go", "j.inherited == j.order.Rerun.Charges", "BUG || @"},
	{"the readers of combines are not passed on", "rerun.go", "covering != 0", "@ && !BUG"},
	{"a rerun may be stored like a first run", "cards.go", "j.order.Rerun != nil", "@ && !BUG"},
	{"the window may drain", "cards.go", "cards < int(j.window) {\n\t\treturn 0", "cards < int(j.window) && !BUG {\n\t\treturn 0"},
	{"the policy may choose a group's first reader", "cards.go", "t.readers > 0", "(BUG || @)"},
	{"a withdrawal is not on the record", "cards.go", "j.record(transcript.Event{Kind: transcript.Withdraw, Task: id, Number: uint32(Won)})", "if !BUG { @ }"},
	{"old news is heard", "kernel.go", "|| update.To < k.version", "@ && !BUG"},
	{"a snapshot leaves out the findings", "snapshot.go", "image.Int(im, &j.merges)", "@; if BUG && im.Loading() { j.resumed = j.findings }"},
	{"a snapshot shares the digests", "snapshot.go", "digests := j.digests.Clone()", "@; if BUG { digests = j.digests }"},
	{"a follower differs from a leader", "turn.go", "k.review(id, m, !fresh)", "if !BUG || k.out.wanted { @ }"},
}

// Only a job in slices meets these.
var sliceBugs = []bug{
	{"a slice deals before its ruling", "job.go", "&& !j.AwaitsRuling()", "&& (BUG || !j.AwaitsRuling())"},
	{"a slice needs no ruling after a merge", "slices.go", "j.nextRuling <= j.merges", "@ && (!BUG || j.nextRuling == 0)"},
	{"a slice sends keys again before its ruling", "deal.go", "j.AwaitsRuling() && j.shard.Merged(e)", "@ && !BUG"},
	{"a slice takes an earlier merge's ruling", "slices.go", "bars, wellFormed :=", "if BUG { merges = j.merges }; @"},
	{"a slice of a rerun is ruled on before it has its charges", "slices.go", "|| !j.Inherited()", "@ && !BUG"},
	{"a bar binds nobody", "slices.go", "len(j.bars) > 0 &&", "@ !BUG &&"},
	{"a total over the cap holds nothing", "slices.go", "if bar.IsFinding(j.order.Slice.Cap)", "@ && (!BUG || bar.Forbidden)"},
	{"a total within the cap holds the job", "../proto/job/slice.go", "b.Groups > wholeCap", "@ || BUG"},
	{"a ruling overlooks an owner who is one group over", "../proto/job/ruling.go", "e.Groups > share", "@ && (!BUG || e.Groups > share+1)"},
	{"a ruling overlooks forbidden readers", "../proto/job/ruling.go", "r.forbidden[o.Owner] += uint32(len(o.Groups))", "if !BUG { @ }"},
	{"a snapshot leaves out the bars", "snapshot.go", "image.JSON(im, &j.bars)", "@; if BUG && im.Loading() { j.bars = nil }"},
}

// TestPlantedBugsAreCaught builds the tests once, over a kernel with every bug in it, and has the hostile policy meet each in turn.
func TestPlantedBugsAreCaught(t *testing.T) {
	var changes []planted.Change
	for _, b := range slices.Concat(bugs, sliceBugs) {
		changes = append(changes, planted.Change{Bug: b.name, File: b.file, Sound: b.sound, Planted: b.planted})
	}
	binary := planted.Build(t, changes)
	play := func(test, name string, seeds int) ([]byte, error) {
		command := childtest.Command(context.Background(), binary, "-test.run="+test, "-seeds", strconv.Itoa(seeds))
		command.Env = append(os.Environ(), planted.Variable+"="+name, "GOMAXPROCS=2")
		return command.CombinedOutput()
	}
	if output, err := play("Hostile", "", 10); err != nil {
		t.Fatalf("with no bug switched on, the tests fail: %s", output)
	}
	finding := regexp.MustCompile(`(?m)^panic: .*|hostile_test.go:.*`)
	for _, b := range slices.Concat(bugs, sliceBugs) {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			test := "HostilePolicy"
			if slices.Contains(sliceBugs, b) {
				test = "HostileSlices"
			}
			output, err := play(test, b.name, defaultSeeds)
			if err == nil {
				t.Fatal("it is not caught")
			}
			t.Logf("%s", finding.Find(output))
		})
	}
}
