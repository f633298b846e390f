package client

import (
	"context"
	"errors"
	"maps"
	"os"
	"reflect"
	"slices"
	"testing"

	"capline/internal/customer/jobdir"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

// A submitted job has every group's right result at hand, for the test to accept or not.
type submitted struct {
	*mockCluster
	c       *Client
	j       *Job
	groups  [][]Document
	program function.Program
	right   [][]byte
}

func submitGroups(t *testing.T, groups [][]Document, options JobOptions, kept ...Document) submitted {
	s := submitted{mockCluster: newCluster(t, 1), groups: groups, j: must(NewJob(t.TempDir(), InputOf(groups), options))}
	s.c = s.client(Options{})
	for _, doc := range kept {
		must(0, s.j.Keep([][]string{{doc.ID}}))
		must(s.c.FinishKept(t.Context(), s.j, FinishOptions{Documents: func(uint32, []string) ([]Document, error) { return kept, nil }}))
		must(0, os.RemoveAll(s.j.folder().Path(jobdir.LocalDir))) // It is Pending again.
	}
	must(s.c.Submit(t.Context(), s.j, InputOf(groups), nil))
	s.program = must(s.j.folder().Code().Program(t.Context()))
	for _, docs := range groups {
		s.right = append(s.right, must(s.program.Run(t.Context(), jobdir.ContentsOf(docs))))
	}
	return s
}

func (s submitted) resultsOf(groups ...uint32) (results [][]byte) {
	for _, group := range groups {
		results = append(results, s.right[group])
	}
	return results
}

// summaryOf is the honest volunteers' summary, with a count of each label.
func (s submitted) summaryOf(results [][]byte) function.Summary {
	summary := function.Summary{Text: must(s.program.Summarize(s.t.Context(), results)).Text, Counts: map[string]uint64{}}
	for _, result := range results {
		for _, label := range must(function.Labels(s.program, result)) {
			summary.Counts[label]++
		}
	}
	return summary
}

func (s submitted) combine(number uint32, inputs ...uint32) {
	s.accept(s.j, CombineTask(number), must(s.program.Combine(s.t.Context(), s.resultsOf(inputs...))), inputs...)
}

func TestEveryDocumentGetsItsOwnLabelOrTheReasonForNone(t *testing.T) {
	s := submitGroups(t, fourPacks(), halfCap)
	var want []Label
	for number, docs := range s.groups {
		group := uint32(number)
		task, shared, labels := GroupTask(group), Label{Group: group, State: Failed}, make([]string, len(docs))
		switch {
		case group < 2 || group > 40 && group < 70 || group > 200:
			shared.State = Pending
		case group == 5:
			shared.Failure = exchange.TimeLimit
			s.settle(s.j, job.Result{Task: task, Failure: exchange.TimeLimit})
		case group == 6:
			shared.Failure = exchange.BadOutput
			s.settle(s.j, job.Result{Task: task, Sealed: []byte("agreed on, but sealed under no key")})
		case group == 7:
			shared.Failure = exchange.BadOutput
			s.accept(s.j, task, s.right[8]) // one label too many
		default:
			result := s.accept(s.j, task, s.right[group])
			shared.State, shared.Run, labels = Accepted, s.j.ID(), must(function.Labels(s.program, s.right[group]))
			if result.Disputed = group == 9; result.Disputed {
				shared.State = Disputed
				s.settle(s.j, result)
			}
		}
		for i, doc := range docs {
			shared.ID, shared.Label = doc.ID, labels[i]
			want = append(want, shared)
		}
	}
	var got []Label
	for label, err := range s.c.Labels(t.Context(), must(OpenJob(s.j.Dir()))) {
		got = append(got, must(label, err))
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestADownloadThatIsCancelledEndsWithAnErrorAndOneThatIsLeftEndsQuietly(t *testing.T) {
	s := submitGroups(t, fourPacks(), halfCap)
	for group, plain := range s.right {
		s.accept(s.j, GroupTask(uint32(group)), plain)
	}
	for result, err := range s.c.Results(t.Context(), s.j, GroupTask(9)) {
		if err != nil || !slices.Equal(result.Plain, s.right[9]) {
			t.Errorf("the first result is %+v, %v", result, err)
		}
		break
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var last error
	for _, last = range s.c.Results(ctx, s.j, GroupTask(0)) {
		cancel()
	}
	if !errors.Is(last, context.Canceled) {
		t.Errorf("the download ended with %v", last)
	}
}

func TestATranscriptArrivesInOrderAsFarAsItIsSignedOrNotAtAll(t *testing.T) {
	m := newCluster(t, 1)
	m.token.Cluster.Attest = api.AttestPin([]byte("{}"))
	for record := range byte(30) {
		m.records = append(m.records, []byte{record})
	}
	c := m.client(Options{})
	for _, signed := range []int{1, 2, 5, 27, 30, 31} {
		m.mu.Lock()
		m.signed = signed
		m.mu.Unlock()
		got, err := c.Transcript(t.Context(), JobID{1})
		if signed > len(m.records) {
			if CodeOf(err) != Damaged {
				t.Errorf("a missing record gives %v", err)
			}
		} else if err != nil || !reflect.DeepEqual(got.Records, m.records[:signed]) {
			t.Errorf("of %d records, got %v, %v", signed, got.Records, err)
		}
	}
}

func TestTheSummaryCountsEachGroupOnce(t *testing.T) {
	for name, module := range map[string][]byte{"built-in": nil, "module": functiontest.Example(t)} {
		t.Run(name, func(t *testing.T) {
			s := submitGroups(t, corpus(20, 60), JobOptions{Cap: Percent(50), Module: module})
			var counted []uint32
			for group := range uint32(18) {
				s.accept(s.j, GroupTask(group), s.right[group])
				counted = append(counted, group)
			}
			s.settle(s.j, job.Result{Task: GroupTask(18), Failure: exchange.Crashed})
			s.combine(0, 0, 9, 4)
			s.combine(1, 5, 4, 6) // overlaps the one before
			s.combine(2, 7, 7)
			s.combine(30, 5, 17)
			s.settle(s.j, job.Result{Task: CombineTask(3), Failure: exchange.Crashed, Inputs: []uint32{10, 11}})
			s.accept(s.j, CombineTask(4), []byte("out of range"), 12, 20)
			s.accept(s.j, CombineTask(6), []byte("\xff not a partial"), 15)
			disputed := s.accept(s.j, CombineTask(5), must(s.program.Combine(t.Context(), s.resultsOf(0))), 13, 14)
			disputed.Disputed = true
			s.settle(s.j, disputed)

			direct := s.summaryOf(s.resultsOf(counted...))
			got := must(s.c.Summary(t.Context(), s.j))
			if !maps.Equal(got.Counts, direct.Counts) || got.Text != direct.Text || got.Groups != 18 || got.Failed != 1 || got.TotalGroups != 20 {
				t.Errorf("got %+v, want %+v", got, direct)
			}
		})
	}
}

func TestAForgedCombineNeverReachesTheSummary(t *testing.T) {
	for name, module := range map[string][]byte{"built-in": nil, "module": functiontest.Example(t)} {
		t.Run(name, func(t *testing.T) {
			s := submitGroups(t, corpus(4, 60), JobOptions{Cap: Percent(50), Module: module})
			for group, plain := range s.right {
				s.accept(s.j, GroupTask(uint32(group)), plain)
			}
			s.combine(0, 3, 0)
			right := s.summaryOf(s.right)
			want := Summary{Counts: right.Counts, Text: right.Text, Groups: 4, TotalGroups: 4, Combined: 2}
			if got := must(s.c.Summary(t.Context(), s.j)); !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v, want %+v", got, want)
			}
			s.accept(s.j, CombineTask(1), must(s.program.Combine(t.Context(), s.resultsOf(1, 1, 1, 1, 2))), 1, 2)
			want.Combined, want.CombinesDiffer = 4, true
			if got := must(s.c.Summary(t.Context(), s.j)); !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v, want %+v", got, want)
			}
		})
	}
}

func TestFinishingHereCountsEachDocumentOnceEvenIfTheClusterCatchesUp(t *testing.T) {
	s := submitGroups(t, corpus(4, 60), JobOptions{Cap: Percent(50), Module: functiontest.Example(t)}, Document{ID: "kept", Bytes: []byte("never sent")})
	all := append(slices.Clone(s.groups), []Document{{ID: "kept", Bytes: []byte("never sent")}})
	s.accept(s.j, GroupTask(0), s.right[0])
	s.settle(s.j, job.Result{Task: GroupTask(1), Failure: exchange.TimeLimit})
	options := FinishOptions{Documents: func(group uint32, _ []string) ([]Document, error) { return all[group], nil }}
	if first, second := must(s.c.Finish(t.Context(), s.j, options)), must(s.c.Finish(t.Context(), s.j, options)); first != 4 || second != 0 {
		t.Errorf("ran %d groups and then %d, want 4 and 0", first, second)
	}
	s.accept(s.j, GroupTask(2), s.right[2])

	want := s.summaryOf(append(s.right, must(s.program.Run(t.Context(), jobdir.ContentsOf(all[4])))))
	states := map[uint32]LabelState{}
	got := must(s.c.Read(t.Context(), must(OpenJob(s.j.Dir())), func(label Label) error {
		states[label.Group] = label.State
		return nil
	}))
	if got.Text != want.Text || !maps.Equal(got.Counts, want.Counts) || got.Groups != 5 || got.Failed != 0 ||
		!maps.Equal(states, map[uint32]LabelState{0: Accepted, 1: Local, 2: Local, 3: Local, 4: Local}) {
		t.Errorf("got %+v with the states %v, want %+v", got, states, want)
	}
}

func TestGroupsAreTracedBackToTheirDocuments(t *testing.T) {
	s := submitGroups(t, fourPacks(), halfCap)
	first, late := s.j.folder().ClusterGroups()[0], s.j.folder().ClusterGroups()[208]
	want := map[uint32][]string{first: {"SECRET-NAME-0-0"}, late: {"SECRET-NAME-208-0", "SECRET-NAME-208-1"}}
	if got := must(s.j.DocumentIDs([]uint32{late, first, late})); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
	if _, err := s.j.DocumentIDs([]uint32{210}); CodeOf(err) != Invalid {
		t.Errorf("past the last group: got %v", err)
	}
}
