// Package fleet simulates volunteers. Every machine runs the real agent over a connection of its own.
//
// Machines live in subfleets: processes, on this host or others, that a Fleet steers with a few fixed orders
// and that stream back what their machines saw.
package fleet

import (
	"cmp"
	"time"

	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/drill/timeline"
	"capline/internal/proto/ident"
)

// SecretVariable names the environment variable with the word that a subfleet must show to join a fleet.
const SecretVariable = "CAPLINE_DRILL_SECRET"

// greeting opens a subfleet's connection, followed by the SHA-256 of the secret. Messages in gob follow.
const greeting = "capline drill slice 5\n"

// clockSamples is how many round trips go into finding a subfleet's clock.
const clockSamples = 8

// An order goes from the fleet to a subfleet. One of its fields is set.
type order struct {
	// TellTime asks for news with only the Clock.
	TellTime bool
	Setup    *setup
	// Paces names the jobs to record.
	Paces  map[ident.Job]pace
	Enroll []recruit
	Change *change
	Data   *DataOffer
	// Stop ends every machine, and asks for the last of their records.
	Stop bool
}

type setup struct {
	// Number is the subfleet's own, among so many Slices.
	Number, Slices int
	Classes        []conduct
	// ClockOffset turns the subfleet's clock into the fleet's.
	ClockOffset time.Duration
	NewsEvery   time.Duration
	Throttle    bool
	DataAtHand  string
	// Arrivals bounds the machines that enroll or first connect at one time.
	Arrivals int
}

// conduct is how a class's machines behave.
type conduct struct {
	On, Off                    time.Duration
	Lie, Fail, Abandon, Replay float64
	Collude, AtOnce            bool
	HasData                    []string
}

type pace struct {
	Job  int
	Part history.Slice
	scenario.Pace
}

type recruit struct {
	scenario.Machine
	// Invitation is empty for a machine that will enroll later, but may be paused or dropped before.
	Invitation string
}

// A Fault is something that befalls machines.
type Fault uint8

// The faults.
const (
	// Paused machines freeze with their work in hand and their connections open.
	Paused Fault = iota + 1
	// Dropped machines vanish, and come back as after a restart.
	Dropped
	// RolledBack machines are Dropped, and come back on their folders as they were at enrollment, with no stamp or saved work.
	RolledBack
)

type change struct {
	Fault    Fault
	Undo     bool
	Machines []uint32
}

// news goes from a subfleet to the fleet.
type news struct {
	Clock   int64
	Records []chunk
	Tally   Tally
	// Problem is the first thing that stopped a machine for good.
	Problem string
	// Last marks the answer to Stop.
	Last bool
}

type chunk struct {
	Job int
	Log history.Log
}

// A Tally counts what a fleet has done so far.
type Tally struct {
	// Ready counts the machines that have enrolled and been online at least once.
	Ready int64
	// Requests counts requests sent, with repeats, and Tasks the keys received, with resends.
	Requests, Tasks int64
	// Messages counts the frames that machines sent and received.
	Messages int64
	// Bytes counts all that machines read from their connections.
	Bytes int64
	// Busy is the time that cores have spent on tasks, once those are over.
	Busy time.Duration
	// So many bytes of jobs' data have come from each source, the first at FirstFetchNs by the fleet's clock.
	DataFromPlacers, DataFromMirror, FirstFetchNs int64
	// Spent is what the cores were seen to do.
	Spent timeline.Spent
}

func (t *Tally) add(more Tally) {
	t.Spent.Add(more.Spent)
	*t = Tally{
		t.Ready + more.Ready, t.Requests + more.Requests, t.Tasks + more.Tasks, t.Messages + more.Messages, t.Bytes + more.Bytes, t.Busy + more.Busy,
		t.DataFromPlacers + more.DataFromPlacers, t.DataFromMirror + more.DataFromMirror, cmp.Or(min(t.FirstFetchNs, more.FirstFetchNs), t.FirstFetchNs, more.FirstFetchNs),
		t.Spent,
	}
}
