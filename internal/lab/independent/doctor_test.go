//go:build unix

package independent

import (
	"maps"
	"slices"
	"testing"

	"capline/client"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	proto "capline/internal/proto/job"
)

// Two enrollments that no history has, and moments after all that it has.
const nobody, nobodyElse ident.Enrollment = 1 << 20, 1<<20 + 1

var (
	later  = Span{Never - 9, Never - 8}
	latest = Span{Never - 7, Never - 6}
	first  = ident.GroupTask(0)
)

// dealOf deals the groups from one up to another, each under a key of its own.
func dealOf(to ident.Enrollment, when Span, from, until uint32) Deal {
	deal := Deal{Span: when, Enrollment: to, Machine: ident.Machine(to), Seq: 1}
	for group := from; group < until; group++ {
		deal.Grants = append(deal.Grants, exchange.Grant{Task: ident.GroupTask(group), Key: [32]byte{byte(group), byte(group >> 8)}})
	}
	return deal
}

func (t trial) deal(deals ...Deal) { t.Deals = slices.Concat(t.Deals, deals) }

// turn replaces the turns with these, one after another.
func (t trial) turn(turns ...Turn) {
	for i := range turns {
		turns[i].Span, turns[i].Shard = []Span{later, latest}[i], t.Statuses[0].Shard
	}
	t.Turns = turns
}

func (t trial) mergeNobodies() {
	t.Merges = slices.Concat(t.Merges, []Merge{{later, []ident.Enrollment{nobody, nobodyElse}}})
}

// reread adds a last read, which differs from the one before.
func (t trial) reread(change func(map[ident.Task]Result)) {
	results := maps.Clone(last(t.Reads).Results)
	change(results)
	t.Reads = slices.Concat(t.Reads, []Read{{latest, results}})
}

// restate adds a last status, which differs from the one before.
func (t trial) restate(change func(*Status)) {
	status := last(t.Statuses)
	status.Span = latest
	change(&status)
	t.Statuses = slices.Concat(t.Statuses, []Status{status})
}

// cutInto has every status show these slices.
func (t trial) cutInto(all ...api.SliceStatus) {
	t.Statuses = slices.Clone(t.Statuses)
	for i := range t.Statuses {
		t.Statuses[i].Slices = all
	}
}

// reportedBy replaces the reports on a task with right ones by these enrollments.
func (t trial) reportedBy(task ident.Task, when Span, enrollments ...ident.Enrollment) {
	t.Reports = slices.DeleteFunc(slices.Clone(t.Reports), func(r Report) bool { return r.Task == task })
	for _, e := range enrollments {
		t.Reports = append(t.Reports, Report{when, e, task, last(t.Reads).Results[task].Sealed})
	}
}

func (t trial) someCombine() (ident.Task, Result) {
	for task, result := range last(t.Reads).Results {
		if task.IsCombine() {
			return task, result
		}
	}
	panic("the job has no combine")
}

func combineOf(group uint32, key [32]byte, sealed string) Deal {
	inputs := []exchange.Input{{Group: group, Key: key, Sealed: []byte(sealed)}}
	return Deal{Enrollment: nobody, Grants: []exchange.Grant{{Task: ident.CombineTask(1 << 20), Key: [32]byte{31: 1}, Inputs: inputs}}}
}

// forgeries has, for each promise, the smallest changes to a sound record that break it.
var forgeries = map[string][]func(trial){
	"cap": {
		func(t trial) {
			t.Earlier = &Job{Deals: []Deal{dealOf(nobody, Span{}, 0, t.Terms.Cap)}}
			t.deal(dealOf(nobody, later, t.Terms.Cap, t.Terms.Cap+1))
		},
		func(t trial) {
			t.mergeNobodies()
			limit := int(last(t.Statuses).Limit)
			t.Counts = []Count{{latest, map[ident.Enrollment]int{nobody: limit}}, {Span{Never - 5, Never - 4}, map[ident.Enrollment]int{nobody: limit + 1}}}
		},
		func(t trial) { t.deal(dealOf(nobody, later, 0, last(t.Statuses).Limit+1)) },
		func(t trial) {
			t.deal(dealOf(nobody, later, 1, last(t.Statuses).Limit+1), combineOf(0, [32]byte{}, ""))
		},
	},
	"cap after a merge": {func(t trial) {
		t.mergeNobodies()
		t.deal(dealOf(nobody, Span{}, 0, t.Terms.Cap), dealOf(nobodyElse, latest, t.Terms.Cap, t.Terms.Cap+1))
	}},
	"charged first": {func(t trial) { t.deal(dealOf(nobody, Span{}, 0, 1)) }},
	"overrun reported": {
		func(t trial) {
			t.mergeNobodies()
			t.deal(dealOf(nobody, Span{}, 0, t.Terms.Cap), dealOf(nobodyElse, Span{}, t.Terms.Cap, t.Terms.Cap+1))
		},
		func(t trial) {
			t.Resumes = nil
			t.restate(func(s *Status) { s.State, s.Overruns = client.Running, slices.Grow(s.Overruns, 1)[:len(s.Overruns)+1] })
		},
		func(t trial) { // A rerun goes on despite a forbidden reader whom no earlier run reported.
			t.Resumes, t.Earlier = nil, &Job{Statuses: []Status{{}}}
			t.restate(func(s *Status) {
				s.State, s.Overruns = client.Running, []proto.Overrun{{Owner: nobody, Enrollments: []ident.Enrollment{nobody}, Forbidden: true}}
			})
		},
	},
	"a key a group": {func(t trial) { t.deal(dealOf(nobodyElse, later, 0, 1), combineOf(0, [32]byte{}, "")) }},
	"repeats are free": {
		func(t trial) { t.deal(dealOf(nobody, later, 0, 1), dealOf(nobody, latest, 1, 2)) },
		func(t trial) {
			list, longer := dealOf(nobody, later, 0, 1), dealOf(nobody, latest, 0, 2)
			list.Again, longer.Again = true, true
			t.deal(list, longer)
		},
		func(t trial) {
			list := dealOf(nobody, latest, 0, 2)
			list.Again = true
			t.deal(dealOf(nobody, later, 0, 1), list)
		},
		func(t trial) {
			held, drawn, list := dealOf(nobody, Span{}, 0, 1), dealOf(nobody, later, 1, 2), dealOf(nobody, latest, 0, 3)
			held.Again, drawn.Before, drawn.Seq, list.Seq, list.Again = true, 1, 5, 5, true
			t.deal(held, drawn, list)
		},
		func(t trial) {
			list := dealOf(nobody, later, 0, 1)
			list.Again = true
			t.deal(list, dealOf(nobody, latest, 0, 2))
		},
	},
	"bids draw their room": {
		func(t trial) { t.turn(Turn{Bid: 1, Room: 3, Drawn: 2}, Turn{Bid: 1, Room: 3, Drawn: 2}) },
		func(t trial) { t.turn(Turn{Bid: 1, Room: 3, Taken: 2, Drawn: 2}) },
		func(t trial) { t.turn(Turn{HasLetter: true, Letter: 1, Drawn: 1}) },
		func(t trial) { t.turn(Turn{HasLetter: true, Letter: 1, Bid: 2, Room: 3, Drawn: 1}) },
		func(t trial) { once := Turn{HasLetter: true, Letter: 1, Bid: 1, Room: 3, Drawn: 1}; t.turn(once, once) },
		func(t trial) { t.turn(Turn{Held: 129}) },
	},
	"numbers stay spent": {
		func(t trial) { t.turn(Turn{HasLetter: true, Letter: 4}, Turn{Bid: 1, Room: 3, Drawn: 1, Spent: 4}) },
		func(t trial) {
			t.turn(Turn{Spent: 2}, Turn{HasLetter: true, Letter: 1, Bid: 1, Room: 3, Drawn: 1, Spent: 3})
		},
		func(t trial) { t.turn(Turn{Spent: 2}, Turn{Spent: 1}) },
	},
	"only missed keys": {
		func(t trial) { t.turn(Turn{HasLetter: true, Unnamed: 1}) },
		func(t trial) { t.turn(Turn{Bid: 1, Room: 3, Taken: 2, Unnamed: 2}) },
		func(t trial) { t.turn(Turn{HasLetter: true, Withheld: 1}) },
	},
	"cards have causes": {func(t trial) { t.Further = 0 }, func(t trial) { t.Unverified = 1 }},
	"no text twice":     {func(t trial) { t.Copies = []bool{true, false} }},
	"hoarders get few":  {func(t trial) { t.deal(dealOf(nobody, later, 0, 17)) }},
	"barred": {func(t trial) {
		t.Bars = []Bar{{Span: later, Enrollment: nobody, Lifted: Never}}
		t.deal(dealOf(nobody, latest, 0, 1))
	}},
	"ended": {
		func(t trial) { t.deal(dealOf(nobody, later, 0, 1)) },
		func(t trial) { t.restate(func(s *Status) { s.State = client.Running }) },
	},
	"one result": {
		func(t trial) { t.reread(func(r map[ident.Task]Result) { r[first] = Result{Sealed: "other"} }) },
		func(t trial) { t.deal(combineOf(0, [32]byte{}, "other")) },
	},
	"results stay": {
		func(t trial) { task, _ := t.someCombine(); t.reread(func(r map[ident.Task]Result) { delete(r, task) }) },
		func(t trial) { t.restate(func(s *Status) { s.Span = Span{}; s.Accepted++ }) },
	},
	"reports count": {func(t trial) {
		t.reportedBy(first, later, nobody, nobodyElse)
		t.reread(func(r map[ident.Task]Result) { delete(r, first) })
	}},
	"right answers": {
		func(t trial) {
			t.reread(func(r map[ident.Task]Result) { r[first] = Result{Sealed: "x", Plain: "wrong"} })
		},
		func(t trial) {
			t.reread(func(r map[ident.Task]Result) { _, r[ident.CombineTask(1<<20)] = t.someCombine() })
		},
		func(t trial) { t.Summary = nil },
	},
	"agreement first": {
		func(t trial) { t.reportedBy(first, Span{}, nobody, nobody) },
		func(t trial) { t.Faulty = map[uint32]bool{0: true}; t.reportedBy(first, Span{}, nobody, nobodyElse) },
		func(t trial) { t.reportedBy(first, later, nobody, nobodyElse) },
	},
	"independence": {
		func(t trial) {
			t.mergeNobodies()
			t.reportedBy(first, Span{}, nobody, nobodyElse)
			t.restate(func(s *Status) {
				s.Dependent = slices.DeleteFunc(slices.Clone(s.Dependent), func(d ident.Task) bool { return d == first })
			})
		},
		func(t trial) {
			task, combine := t.someCombine()
			t.reportedBy(ident.GroupTask(combine.Inputs[0]), Span{}, nobody, nobody+2)
			t.reportedBy(task, Span{}, nobody, nobodyElse)
		},
	},
	"combiners are new": {func(t trial) { t.deal(dealOf(nobody, later, 0, 1), combineOf(0, [32]byte{}, "")) }},
	"one budget": {
		func(t trial) { t.restate(func(s *Status) { s.Terms.Cap++ }) },
		func(t trial) { t.restate(func(s *Status) { s.OpenedMs++ }) },
		func(t trial) { t.restate(func(s *Status) { s.Shard++ }) },
		func(t trial) { t.Restored = 1; t.restate(func(s *Status) { s.Shard, s.Archived = s.Shard+1, true }) },
		func(t trial) { t.Listed = append(t.Listed, ident.Job{1}) },
	},
	"status only gains": {func(t trial) { t.restate(func(s *Status) { s.Grants-- }) }},
	"held unread": {
		func(t trial) { t.Starved, t.Statuses = true, nil },
		func(t trial) { t.restate(func(s *Status) { s.State, s.Reason = client.Held, "" }) },
	},
	"sound work goes on": {
		func(t trial) { t.restate(func(s *Status) { s.Hold = "failing" }) },
		func(t trial) { t.restate(func(s *Status) { s.Failed++ }) },
	},
	"progress": {
		func(t trial) { t.restate(func(s *Status) { s.State = client.Cancelled }) },
		func(t trial) { t.reread(func(r map[ident.Task]Result) { delete(r, first) }) },
	},
	"limit stays": {
		func(t trial) { t.Terms.MergeMargin = 2; t.restate(func(s *Status) { s.Limit = t.Terms.Cap/2 + 1 }) },
		func(t trial) { t.restate(func(s *Status) { s.Limit-- }) },
	},
	"silent in the dark": {
		func(t trial) { t.Blackouts = []Span{{later.Sent - 1, Never}}; t.deal(dealOf(nobody, later, 0, 1)) },
		func(t trial) { t.Blackouts = []Span{{later.Sent - 1, Never}}; t.reportedBy(first, later, nobody) },
		func(t trial) { t.Blackouts = []Span{{later.Sent - 1, Never}}; t.restate(func(*Status) {}) },
	},
	"slices share the cap": {
		func(t trial) { t.restate(func(s *Status) { s.Slices = make([]api.SliceStatus, 2) }) },
		func(t trial) {
			t.cutInto(api.SliceStatus{Groups: 1, Cap: 1}, api.SliceStatus{First: 1, Groups: t.Terms.Groups - 1, Cap: t.Terms.Cap})
		},
		func(t trial) {
			t.cutInto(api.SliceStatus{Groups: 1, Cap: 1}, api.SliceStatus{Groups: t.Terms.Groups - 1, Cap: t.Terms.Cap - 1})
		},
		func(t trial) {
			t.cutInto(api.SliceStatus{Groups: 1}, api.SliceStatus{First: 1, Groups: t.Terms.Groups - 1, Cap: t.Terms.Cap})
		},
	},
	"uploaded first": {
		func(t trial) {
			t.restate(func(s *Status) {
				s.Stored, s.Slices = s.Stored-1, []api.SliceStatus{{Groups: 1}, {First: 1, Groups: s.Stored - 1, Stored: s.Stored - 1}}
			})
		},
		func(t trial) { t.restate(func(s *Status) { s.Stored-- }) },
		func(t trial) {
			t.Deals = []Deal{dealOf(nobody, later, 0, t.Terms.Cap/2+1)}
			t.restate(func(s *Status) { s.Stored /= 2 })
		},
	},
	"lengths are blind": {
		func(t trial) {
			t.reread(func(r map[ident.Task]Result) { r[first] = Result{Sealed: r[first].Sealed + "x"} })
		},
		func(t trial) {
			t.Envelopes = []Envelope{{Seq: 1, Task: first, Bytes: 200}, {Seq: 2, Task: first, Bytes: 201}}
		},
	},
	"failures are named": {
		func(t trial) { t.Labels = maps.Clone(t.Labels); t.Labels["0.0"] = rowOf("", exchange.Crashed) },
		func(t trial) { t.restate(func(s *Status) { s.Faulty++ }) },
		func(t trial) {
			_, combine := t.someCombine()
			t.Faulty = map[uint32]bool{combine.Inputs[0]: true}
			t.restate(func(s *Status) { s.Faulty++ })
		},
	},
	"who may read": {
		func(t trial) { t.Terms.Readers.Exclude = proto.EnrollmentsOf(t.Deals[0].Enrollment) },
		func(t trial) { t.Terms.Readers.Require = "nda" },
		func(t trial) {
			t.Terms.Readers.Exclude = proto.EnrollmentsOf(nobodyElse)
			t.mergeNobodies()
			t.deal(dealOf(nobody, latest, 0, 1))
		},
	},
	"forbidden reported": {func(t trial) {
		t.Terms.Readers.Exclude = proto.EnrollmentsOf(nobodyElse)
		t.deal(dealOf(nobody, Span{}, 0, 1))
		t.mergeNobodies()
	}},
	"audit":              {func(t trial) { t.Audits = slices.Concat([]string{"failed"}, t.Audits) }},
	"customers' privacy": {func(t trial) { t.Peeks = []client.Code{""} }},
}

// everyCheckCanFail doctors one finished job of a history that has passed.
func everyCheckCanFail(t *testing.T, sound *History) {
	for id, job := range sound.Jobs {
		if last(job.Statuses).State != client.Finished || !job.Terms.Combine || len(job.Cancels) > 0 || job.Earlier != nil || job.wasLifted() {
			continue
		}
		for _, promise := range Promises() {
			if len(forgeries[promise]) == 0 {
				t.Errorf("no forgery tries %q", promise)
			}
			for i, forge := range forgeries[promise] {
				history, doctored := *sound, *job
				history.Jobs, history.Listed = map[ident.Job]*Job{id: &doctored}, []ident.Job{id}
				before := history.Check(promise)
				if forge(trial{History: &history, Job: &doctored}); len(before) > 0 || len(history.Check(promise)) == 0 {
					t.Errorf("forgery %d of %q went unnoticed", i, promise)
				}
			}
		}
		return
	}
	t.Error("no job finished")
}
