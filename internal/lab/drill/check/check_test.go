package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var plantedFaults = []struct {
	name    string
	plant   func(s *story)
	promise check.Promise
	words   string
}{
	{"a key past the cap", func(s *story) { s.grant(0, 60, g(2)) }, check.Cap, "home-0 has keys to 3 groups"},
	{"a key past the cap that was never read", func(s *story) { s.grant(0, 60, g(2)).Unread = true }, check.Cap, "3 groups"},
	{"a combine that takes an owner past the cap", func(s *story) { s.grant(0, 60, c(1)) }, check.Cap, "4 groups"},
	{"an overrun that the job does not report", func(s *story) { s.merge(100, 0, 2) }, check.Cap, "no such overrun"},
	{"an overrun made by a chain of merges", func(s *story) { s.merge(100, 0, gang0); s.merge(110, gang0, 2) }, check.Cap, "no such overrun"},
	{"a resend to an owner over its cap", func(s *story) {
		s.merge(100, 0, 2)
		s.Ending.Overruns = [][]uint32{{0, 2}}
		s.grant(2, 101, g(2))
	}, check.Cap, "asked after its merge"},

	{"a forgotten charge", func(s *story) { s.Transcript.Charges = s.Transcript.Charges[1:] }, check.ChargedFirst, "no such charge"},
	{"a charge to another owner", func(s *story) { s.Transcript.Charges[0].Enrollment = gang0 }, check.ChargedFirst, "no such charge"},
	{"a combine's input left out", func(s *story) { s.Transcript.Inputs[c(0)] = []uint32{0} }, check.ChargedFirst, "group 1"},
	{"a key to no group of the job", func(s *story) { s.grant(gang0, 60, g(4)) }, check.ChargedFirst, "not in the job"},

	{"a result that changes", func(s *story) { s.pages[1].Results[2].Digest++ }, check.OneResult, "g2 showed"},
	{"a result that vanishes and comes back", func(s *story) {
		s.read(850, false, g(0), g(2), g(3))
		s.pages[1], s.pages[3] = s.pages[3], s.pages[1]
	}, check.OneResult, "g1 showed a result, and later none"},
	{"a held job's last result vanishing", func(s *story) {
		s.Ending.State, s.Ending.Reason, s.Expect.States = job.Held, "why", []job.State{job.Held}
		s.pages[1].Results = s.pages[1].Results[:3]
	}, check.OneResult, "g3 showed a result, and later none"},
	{"a result listed twice", func(s *story) { s.read(1002, false, c(0), c(1), c(1)) }, check.OneResult, "out of place"},

	{"a wrong result", func(s *story) { s.spoil(1) }, check.RightResult, "g1 differs"},
	{"a wrong result with only one colluder", func(s *story) { s.spoil(1); s.work(gang0, 60, g(1)) }, check.RightResult, "g1 differs"},
	{"a finished job with a group missing", func(s *story) {
		s.pages[0].Results, s.pages[1].Results = s.pages[0].Results[:3], s.pages[1].Results[:3]
	}, check.RightResult, "no result for g3"},
	{"a finished job with a combine missing", func(s *story) { s.pages[2].Results = s.pages[2].Results[:1] }, check.RightResult, "in 0 accepted combines"},
	{"a group counted twice", func(s *story) {
		s.Transcript.Inputs[c(2)] = []uint32{3}
		s.work(gang0, 60, c(2))
		s.work(gang1, 60, c(2))
		s.read(1002, true, c(0), c(1), c(2))
	}, check.RightResult, "g3 in 2 accepted combines"},

	{"an unchecked result", func(s *story) { s.reportOf(1, g(0)).Results[0].Digest++ }, check.Independence, "g0 was accepted"},
	{"one check where two were asked for", func(s *story) { s.Terms.Checks = 2 }, check.Independence, "from 3 different"},
	{"a result checked by its producer", func(s *story) { s.reportOf(1, g(0)).Machine = 0 }, check.Independence, "g0 was accepted"},
	{"a result shown before its check", func(s *story) { s.reportOf(1, g(0)).Sent = ms(801) }, check.Independence, "g0 was accepted"},
	{"a checker merged with its producer", func(s *story) { s.merge(899, 0, 1) }, check.Independence, "g0 was accepted"},
	{"a dispute that the customer was not asked about", func(s *story) { s.dispute(gang0, gang1); s.Expect.Disputed = nil }, check.Independence, "g0 was accepted"},
	{"a dispute with no further check", func(s *story) { s.dispute() }, check.Independence, "g0 was accepted"},
	{"a dispute on one owner's word", func(s *story) { s.dispute(gang0) }, check.Independence, "g0 was accepted"},
	{"a combine over the owner's own result", func(s *story) { s.grant(0, 60, c(0)) }, check.Independence, "home-0 got c0"},
	{"a combine over a merged owner's result", func(s *story) { s.merge(49, 0, 4) }, check.Independence, "home-4 got c0"},

	{"a key after the job's end", func(s *story) { s.Closures = []check.Closure{{Since: ms(52), Cause: "its end"}} }, check.Closed, "home-7 got a key that it asked for after its end"},
	{"a key for a revoked machine", func(s *story) { s.Closures = []check.Closure{{Since: ms(20), Machines: []uint32{1}}} }, check.Closed, "home-1"},
	{"a key for a suspended owner", func(s *story) { s.Closures = []check.Closure{{Since: ms(20), Until: ms(40), Enrollments: []uint32{2}}} }, check.Closed, "home-2"},
	{"a key for a bid that stood from before a suspension", func(s *story) { s.suspend(2, 33, g(2)) }, check.Closed, "home-2 got the key to g3, which was charged after"},

	{"an unexpected hold", func(s *story) { s.Ending.State, s.Ending.Reason = job.Held, "too few" }, check.EndState, "too few"},
	{"a hold with no reason", func(s *story) {
		s.Ending.State, s.Expect.States = job.Held, []job.State{job.Held}
	}, check.EndState, "no reason"},
	{"a slow job", func(s *story) { s.Expect.Seconds = new(0.8) }, check.Limit, "finish_within_s"},
	{"a needless retry", func(s *story) {
		s.Expect.ReadsPerGroup = new(4.0)
		s.grant(gang0, 60, g(0))
	}, check.Limit, "4.2500"},
}

func TestEachPlantedFaultBreaksItsPromiseAndNoOther(t *testing.T) {
	for _, fault := range plantedFaults {
		t.Run(fault.name, func(t *testing.T) {
			s := cleanStory(t)
			fault.plant(s)
			got := s.judge(t).Breaches
			if len(got) != 1 || got[0].Promise != fault.promise || !strings.Contains(got[0].First, fault.words) {
				t.Errorf("got %v, want one breach of %q that says %q", got, fault.promise, fault.words)
			}
		})
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	for name, change := range map[string]func(s *story){
		"a clean run":             func(*story) {},
		"a resend at the cap":     func(s *story) { s.grant(0, 60, g(0)) },
		"a lie that was outvoted": func(s *story) { s.work(gang0, 5, g(0)); s.reportOf(gang0, g(0)).Results[0].Digest++ },
		"a lie of two colluders":  func(s *story) { s.spoil(1); s.work(gang0, 60, g(1)); s.work(gang1, 60, g(1)) },
		"a reported overrun, and a key asked for before its merge": func(s *story) {
			s.merge(100, 0, 2)
			s.Ending.Overruns = [][]uint32{{0, 2}}
			s.grant(2, 99, g(2))
		},
		"a merge after the job finished":            func(s *story) { s.merge(901, 0, 1) },
		"a merge that was never acknowledged":       func(s *story) { s.merge(0, 0, 1) },
		"a merge after the combine was asked":       func(s *story) { s.merge(51, 0, 4) },
		"a merged checker, and a further check":     func(s *story) { s.merge(100, 0, 1); s.work(gang0, 810, g(0)); s.work(gang0, 830, g(1)) },
		"a merged checker, and a dispute":           func(s *story) { s.dispute(gang0, gang1) },
		"a key after a suspension was lifted":       func(s *story) { s.Closures = []check.Closure{{Since: ms(20), Until: ms(33), Enrollments: []uint32{2}}} },
		"a key that was on its way at a suspension": func(s *story) { s.suspend(2, 33, g(2), g(3)) },
		"a group that was rightly given up, and one left out of combines": func(s *story) {
			s.pages[0].Results, s.pages[1].Results, s.pages[2].Results = s.pages[0].Results[:3], s.pages[1].Results[:3], s.pages[2].Results[:1]
			s.Expect.Unanswered, s.Expect.Uncombined = []uint32{3}, []uint32{2}
		},
		"a page that stops short": func(s *story) {
			s.pages = slices.Insert(s.pages, 1, &history.Page{At: ms(850), From: g(1), Until: 2, Results: s.pages[0].Results[1:2]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := cleanStory(t)
			change(s)
			if got := s.judge(t).Breaches; len(got) > 0 {
				t.Errorf("got %v", got)
			}
		})
	}
}

func TestResendsAreNotGrantsAndMergedOwnersReadTheUnion(t *testing.T) {
	s := cleanStory(t)
	s.grant(0, 60, g(0))
	s.merge(950, 0, 1)
	if v := s.judge(t); v.Grants != 12 || v.Reads != 14 || v.LargestExposure != 2 || len(v.Waits) != 12 {
		t.Errorf("got %d grants, %d reads, an exposure of %d and %d waits", v.Grants, v.Reads, v.LargestExposure, len(v.Waits))
	}
}

func TestStallsAndWaitsCountOnlyTimeWhenBothWorkAndAMachineWereThere(t *testing.T) {
	for name, test := range map[string]struct {
		idle, asked, opened, heldUntil int
		stall, wait                    time.Duration
	}{
		"an unanswered request":           {idle: 100, asked: 100, opened: 1, stall: 400 * time.Millisecond, wait: 400 * time.Millisecond},
		"parked beside undealt work":      {idle: 100, asked: 498, opened: 1, stall: 400 * time.Millisecond, wait: 400 * time.Millisecond},
		"parked before the job was there": {idle: 100, asked: 498, opened: 450, stall: 50 * time.Millisecond, wait: 2 * time.Millisecond},
		"parked while the job was held":   {idle: 100, asked: 498, opened: 1, heldUntil: 470, stall: 30 * time.Millisecond, wait: 2 * time.Millisecond},
		"paused after asking":             {idle: 480, asked: 100, opened: 1, stall: 20 * time.Millisecond, wait: 20 * time.Millisecond},
		"busy until just now":             {idle: 498, asked: 498, opened: 1, stall: 2 * time.Millisecond, wait: 2 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s := cleanStory(t)
			s.replies, s.Ending.Opened = nil, ms(test.opened)
			if test.heldUntil > 0 {
				s.Ending.HeldUntil = []int64{ms(test.heldUntil)}
			}
			reply := s.grant(0, test.asked, g(0))
			reply.Idle, reply.Got = ms(test.idle), ms(500)
			if v := s.judge(t); v.LongestStall != test.stall || time.Duration(v.Waits[0])*time.Microsecond != test.wait {
				t.Errorf("got a stall of %v and a wait of %d µs, want %v and %v", v.LongestStall, v.Waits[0], test.stall, test.wait)
			}
		})
	}
}

func TestNobodyWaitsForAGroupUntilItIsUploaded(t *testing.T) {
	s := cleanStory(t)
	s.replies, s.Ending.Uploaded = nil, []check.Upload{{Groups: 1, At: ms(10)}, {Groups: 2, At: ms(450)}, {Groups: 4, At: ms(490)}}
	s.grant(0, 100, g(1)).Got = ms(500)
	if got := s.judge(t).LongestStall; got != 50*time.Millisecond {
		t.Errorf("got %v", got)
	}
}

func TestAnotherMachinesGrantEndsAStall(t *testing.T) {
	s := cleanStory(t)
	s.replies = nil
	s.grant(0, 100, g(0)).Got = ms(500)
	s.grant(1, 348, g(0))
	if got := s.judge(t).LongestStall; got != 250*time.Millisecond {
		t.Errorf("got %v", got)
	}
}

// suspend bars an owner for 10 ms, who had been charged for these tasks by then.
func (s *story) suspend(owner uint32, since int, charged ...ident.Task) {
	closure := check.Closure{Since: ms(since), Until: ms(since + 10), Enrollments: []uint32{owner}, Charged: &check.Transcript{}}
	for _, task := range charged {
		closure.Charged.Charges = append(closure.Charged.Charges, check.Charge{Enrollment: owner, Task: task})
	}
	s.Closures = append(s.Closures, closure)
}
