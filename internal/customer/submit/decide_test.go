package submit

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// anyCase draws a wish, and a history of two documents in up to three jobs.
func anyCase(dice *rand.Rand) (Wish, *History) {
	oneIn := func(n int) bool { return dice.IntN(n) == 0 }
	name := func() string { return []string{"", "a", "b"}[dice.IntN(3)] }
	w := Wish{FreshBudget: oneIn(3), Name: name(), Weight: 1, Request: ident.Hash{1}, Flipped: ident.Hash{2}, Kinship: 1}
	readers := func() job.Readers {
		return []job.Readers{{}, {}, {}, {Require: "nda"}, {Exclude: job.EnrollmentsOf(7)}}[dice.IntN(5)]
	}
	w.Readers, w.WiderReaders = readers(), oneIn(4)
	w.OnlyNew = !w.FreshBudget && oneIn(2)
	h := &History{Likeness: make([]sent.Likeness, 2)}
	for range dice.IntN(4) {
		m := sent.Match{Likeness: []sent.Likeness{sent.Same, sent.Likeness(dice.IntN(int(sent.Same) + 1))}, SameSet: !oneIn(3)}
		m.Known, m.Namesakes = 2-count(m.Likeness, sent.New), count(m.Likeness, sent.Namesake)
		m.Version, m.Gone, m.Request, m.Kinship = 2+dice.IntN(3), oneIn(8), ident.Hash{byte(dice.IntN(3))}, dice.Uint64N(3)
		m.Readers = readers()
		h.add(m)
		j := h.Jobs[len(h.Jobs)-1]
		if !j.Gone && !oneIn(8) {
			j.Status = &api.JobStatus{Name: name(), Status: job.Status{State: []job.State{job.Running, job.Finished, job.Cancelled}[dice.IntN(3)], Stored: dice.Uint32N(2)}}
			j.Status.Terms.Groups = 1
		}
		if !oneIn(4) {
			j.Folder = &Folder{Weight: float64(dice.IntN(2)), Awaited: oneIn(3), NeedsFreshRepeat: oneIn(6), Fits: oneIn(2), HasOtherIDs: oneIn(6)}
		}
		if oneIn(4) {
			j.Lack = errors.New("it lacks a file")
		}
	}
	return w, h
}

func TestKnownDocumentsAreSentOnlyOnAFreshBudgetThatIsNoRepeat(t *testing.T) {
	dice, seen := rand.New(rand.NewPCG(1, 2)), map[Verdict]bool{}
	for round := range 50_000 {
		w, h := anyCase(dice)
		d := Decide(w, h)
		seen[d.Verdict] = true
		isAwaited := func(j *Earlier) bool {
			return j.Folder != nil && j.Folder.Awaited && j.Status != nil && (w.Name == "" || w.Name == j.Status.Name)
		}
		isSound := len(h.Jobs) > 0
		switch j := d.Job; d.Verdict {
		case Send:
			isSound = len(h.Jobs) == 0 || w.FreshBudget && !slices.ContainsFunc(h.Jobs, isAwaited)
		case SendNew:
			fate, needsRow := map[sent.Likeness]sent.Fate{sent.New: sent.Send, sent.Copy: sent.Keep}[h.Likeness[1]]
			isSound = w.OnlyNew && needsRow && slices.Equal(h.fatesOfNew(), []sent.Fate{sent.Leave, fate})
		case CarryOn:
			isSound = j.SameSet && j.Folder.Fits && j.Status.State == job.Running && j.Status.Stored == 0
		case Exists:
			isSound = j.SameSet && j.Lack == nil && j.Status.State != job.Cancelled && !j.isUploading() &&
				j.Folder.Weight == w.Weight && j.Request != ident.Hash{} && j.Kinship <= w.Kinship
		}
		isNarrower := func(j *Earlier) bool { return !j.Readers.IsZero() && j.Readers != w.Readers }
		if d.Verdict <= SendNew && !w.WiderReaders && slices.ContainsFunc(h.Jobs, isNarrower) || d.Verdict == Exists && d.Job.Readers != w.Readers {
			t.Fatalf("in round %d, %+v gets %+v, which has other readers", round, w, d)
		}
		if !isSound || d.IsRepeat && !w.FreshBudget {
			t.Fatalf("in round %d, %+v gets %+v", round, w, d)
		}
	}
	if len(seen) != int(Cancelled) {
		t.Errorf("only these verdicts came up: %v", seen)
	}
}
