package load

import (
	"io/fs"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
)

type program struct {
	name string
	// threads is how many it keeps busy, and share the part of them that is on the measured cores.
	threads, share float64
	used           time.Duration
}

// A madeUp system has programs that run for a second at a time.
type madeUp struct {
	programs map[int]*program
	sum      time.Duration
}

func (s *madeUp) busy() (time.Duration, int, error) { return s.sum, 8, nil }
func (s *madeUp) processes() ([]int, error)         { return slices.Collect(maps.Keys(s.programs)), nil }
func (s *madeUp) isCapline(pid int) bool            { return hasOurName(s.programs[pid].name) }

func (s *madeUp) used(pid int) (time.Duration, float64, error) {
	if p := s.programs[pid]; p != nil {
		return p.used, p.share, nil
	}
	return 0, 0, fs.ErrNotExist
}

func (s *madeUp) run() {
	time.Sleep(time.Second)
	for _, p := range s.programs {
		p.used += time.Duration(p.threads * float64(time.Second))
		s.sum += time.Duration(p.threads * p.share * float64(time.Second))
	}
}

func TestOnlyOtherProgramsCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &madeUp{programs: map[int]*program{1: {name: "capline", threads: 2, share: 1, used: time.Hour}}, sum: 2 * time.Hour}
		m := must.Get(newMeter(s))
		for _, step := range []struct {
			what   string
			change func()
			others float64
		}{
			{"the worker alone", func() {}, 0},
			{"a game starts", func() { s.programs[2] = &program{name: "game", threads: 1.5, share: 1} }, 1.5},
			{"a ledger runs partly elsewhere", func() { s.programs[3] = &program{name: "Capline.exe", threads: 4, share: 0.25} }, 1.5},
			{"a shell forks", func() { s.programs[4] = &program{name: "sh", share: 1} }, 1.5},
			{"its child becomes a worker", func() { s.programs[4].name, s.programs[4].threads = "capline", 1 }, 1.5},
			{"the game and the ledger end", func() { delete(s.programs, 2); delete(s.programs, 3) }, 0},
			{"the ledger's number is used again", func() { s.programs[3] = &program{name: "make", threads: 1, share: 1} }, 1},
		} {
			step.change()
			s.run()
			if got := must.Get(m.Read()); math.Abs(got.Others-step.others) > 1e-6 || got.Cores != 8 {
				t.Errorf("%s: the load is %+v", step.what, got)
			}
		}
	})
}

func BenchmarkRead(b *testing.B) {
	m := must.Get(NewMeter())
	for b.Loop() {
		must.Get(m.Read())
	}
	b.ReportMetric(float64(len(m.known)), "processes")
}
