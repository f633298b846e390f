package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// The gang's enrollments. Each enrollment has one machine, with the same number.
const gang0, gang1 = 8, 9

var g, c = ident.GroupTask, ident.CombineTask

func ms(n int) int64 { return int64(time.Duration(n) * time.Millisecond) }

// A story is a job's history in a form that is easy to doctor.
type story struct {
	check.Case
	replies []*history.Reply
	reports []*history.Report
	pages   []*history.Page
}

// cleanStory has four groups and a cap of two. Owners 0 and 1 compute g0 and g1, and 2 and 3 compute g2 and g3.
// Owners 4 and 5 combine the first pair, and 6 and 7 the second.
func cleanStory(t *testing.T) *story {
	t.Helper()
	fleet := &check.Fleet{}
	for n := range uint32(10) {
		fleet.Enrollments, fleet.Machines = append(fleet.Enrollments, check.Enrollment{Name: fmt.Sprint("home-", n)}), append(fleet.Machines, n)
	}
	fleet.Enrollments[gang0].Ring, fleet.Enrollments[gang1].Ring = 1, 1
	s := &story{Case: check.Case{
		Fleet: fleet, Terms: job.Terms{Groups: 4, Cap: 2, Checks: 1, Combine: true}, Expect: check.Expectation{States: []job.State{job.Finished}},
		Ending:     check.Ending{State: job.Finished, Opened: ms(1), Ended: ms(900), Seconds: 0.9},
		Transcript: &check.Transcript{Inputs: map[ident.Task][]uint32{c(0): {0, 1}, c(1): {2, 3}}},
	}}
	for owner := range uint32(4) {
		s.work(owner, 10+int(owner), g(owner/2*2))
		s.work(owner, 30+int(owner), g(owner/2*2+1))
		s.work(4+owner, 50+int(owner), c(owner/2))
	}
	s.read(800, false, g(0), g(1), g(2), g(3))
	s.read(1000, true, g(0), g(1), g(2), g(3))
	s.read(1001, true, c(0), c(1))
	return s
}

func rightDigest(task ident.Task) history.Digest { return history.Digest(task) + 100 }

// grant gives a charged key, 2 ms after a request at the given time.
func (s *story) grant(owner uint32, asked int, task ident.Task) *history.Reply {
	s.Transcript.Charges = append(s.Transcript.Charges, check.Charge{Enrollment: owner, Task: task})
	key := history.Key{Task: task, Inputs: slices.Clone(s.Transcript.Inputs[task])}
	s.replies = append(s.replies, &history.Reply{Machine: owner, Idle: ms(asked), Asked: ms(asked), Got: ms(asked + 2), Keys: []history.Key{key}})
	return s.replies[len(s.replies)-1]
}

// work is a grant and its right result.
func (s *story) work(owner uint32, asked int, task ident.Task) {
	s.grant(owner, asked, task)
	result := history.Result{Task: task, Digest: rightDigest(task)}
	s.reports = append(s.reports, &history.Report{Machine: owner, Sent: ms(asked + 10), Acked: ms(asked + 12), Results: []history.Result{result}})
}

func (s *story) read(at int, final bool, tasks ...ident.Task) {
	page := &history.Page{At: ms(at), From: tasks[0] & 1, Until: history.ToTheEnd, Final: final}
	for _, task := range tasks {
		page.Results = append(page.Results, history.Result{Task: task, Digest: rightDigest(task)})
	}
	s.pages = append(s.pages, page)
}

func (s *story) merge(acked int, enrollments ...uint32) {
	s.Merges = append(s.Merges, history.Merge{Sent: ms(acked - 1), Acked: ms(acked), Enrollments: enrollments})
}

// dispute merges the owners of g0 and g1, and has g1 confirmed. The rivals agree on other bytes for g0, which the customer accepts as disputed.
func (s *story) dispute(rivals ...uint32) {
	s.merge(100, 0, 1)
	s.work(gang0, 810, g(1))
	for _, owner := range rivals {
		s.work(owner, 830, g(0))
		s.reportOf(owner, g(0)).Results[0].Digest++
	}
	s.Expect.Disputed = []ident.Task{g(0)}
}

func (s *story) reportOf(owner uint32, task ident.Task) *history.Report {
	return s.reports[slices.IndexFunc(s.reports, func(r *history.Report) bool { return r.Machine == owner && r.Results[0].Task == task })]
}

// spoil marks every read of a group as wrong.
func (s *story) spoil(group uint32) {
	s.pages[0].Results[group].Wrong, s.pages[1].Results[group].Wrong = true, true
}

func (s *story) judge(t *testing.T) check.Verdict {
	t.Helper()
	for _, reply := range s.replies {
		s.Log = reply.Append(s.Log)
	}
	for _, report := range s.reports {
		s.Log = report.Append(s.Log)
	}
	for _, page := range s.pages {
		s.Log = page.Append(s.Log)
	}
	verdict, err := check.Judge(s.Case)
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}
