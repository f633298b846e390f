package timeline

import (
	"reflect"
	"testing"
	"time"

	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
)

const start = int64(1000 * time.Second)

// A story is a job whose groups take 10 s each, on a hundred machines.
type story struct {
	cast scenario.Cast
	job  scenario.Job
	log  history.Log
}

// newStory has all but the last machine finish a group of their own, machine n at 100+n s.
func newStory() *story {
	s := &story{job: scenario.Job{Pace: scenario.Pace{WorkMs: scenario.Exactly(10_000), CombineMs: scenario.Exactly(1)}}}
	s.job.Terms.Groups, s.job.Terms.Checks = 100, 1
	for machine := range uint32(100) {
		s.cast.Machines = append(s.cast.Machines, scenario.Machine{Speed: 1})
		if machine < 99 {
			s.ran(machine, ident.GroupTask(machine), 90+int64(machine), 100+int64(machine))
		}
	}
	return s
}

func (s *story) ran(machine uint32, task ident.Task, got, sent int64) {
	s.log = (&history.Reply{Machine: machine, Got: start + got*1e9, Keys: []history.Key{{Task: task}}}).Append(s.log)
	s.log = (&history.Report{Machine: machine, Sent: start + sent*1e9, Results: []history.Result{{Task: task}}}).Append(s.log)
}

func (s *story) report(t *testing.T, samples ...Sample) Report {
	machines := Of(&s.cast)
	if err := machines.Add(&s.job, s.log); err != nil {
		t.Fatal(err)
	}
	return machines.Report(start, samples)
}

func TestPhasesAndShares(t *testing.T) {
	s := newStory()
	s.ran(99, ident.CombineTask(0), 300, 301)
	got := s.report(t, Sample{0, Spent{Offline: 7}}, Sample{189 * time.Second, Spent{Computing: 3000, Offline: 1007}},
		Sample{301 * time.Second, Spent{Computing: 4000, Offline: 1007, AwaitingWork: 3000}})
	want := Report{
		Phases: []Phase{{"first key", 139, 179, 300}, {"last key", 139, 179, 300}, {"last group", 149, 189, 198}, {"last result", 149, 189, 301}},
		Before: []Share{{"computing", 0.75}, {"offline", 0.25}}, After: []Share{{"computing", 0.25}, {"awaiting work", 0.75}},
		Needed: 0.5, LastTenth: []Share{{"a combine", 0.1}, {"a slower machine", 0.9}}, LastHundredth: []Share{{"a combine", 1}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestWhyTheLastMachineWasLast(t *testing.T) {
	last := ident.GroupTask(99)
	for want, tell := range map[string]func(*story){
		"a retry or copy": func(s *story) {
			s.ran(0, last, 1, 2)
			s.ran(1, last, 1, 2)
			s.ran(99, last, 290, 300)
		},
		"dealt late": func(s *story) { s.ran(99, last, 290, 300) },
		"held up":    func(s *story) { s.ran(99, last, 100, 300) },
		"more work": func(s *story) {
			s.job.Pace.SlowShare, s.job.Pace.SlowMs = 0.2, scenario.Exactly(200_000)
			slow := uint32(0)
			for s.job.Pace.Of(ident.GroupTask(slow)) < time.Minute {
				slow++
			}
			s.ran(99, ident.GroupTask(slow), 100, 300)
		},
		"a slower machine": func(s *story) {
			s.cast.Machines[99].Speed = 0.05
			s.ran(99, last, 100, 300)
		},
	} {
		s := newStory()
		tell(s)
		if got := s.report(t).LastHundredth; !reflect.DeepEqual(got, []Share{{want, 1}}) {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}
