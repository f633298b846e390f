package drill

import (
	"sync"

	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
)

// An overrunWatch tells when the owners of a merge have together read more than some job's cap.
type overrunWatch struct {
	cast *scenario.Cast
	// merges has an entry for each event at "overrun". The map does not change.
	merges map[int]*pendingMerge
	mu     sync.Mutex
}

type pendingMerge struct {
	members map[uint32]bool
	// read has the groups that the members have keys to, job by job.
	read    map[int]map[uint32]bool
	overrun bool
}

func newOverrunWatch(cast *scenario.Cast) *overrunWatch {
	w := &overrunWatch{cast: cast, merges: map[int]*pendingMerge{}}
	for n, event := range cast.Events {
		if event.At.Kind == scenario.AtOverrun {
			w.merges[n] = &pendingMerge{members: map[uint32]bool{}, read: map[int]map[uint32]bool{}}
			for _, enrollment := range cast.Named(event) {
				w.merges[n].members[enrollment] = true
			}
		}
	}
	return w
}

func (w *overrunWatch) observe(job int, records history.Log) {
	for _, merge := range w.merges {
		w.mu.Lock()
		if !merge.overrun {
			w.count(merge, job, records)
		}
		w.mu.Unlock()
	}
}

func (w *overrunWatch) count(merge *pendingMerge, job int, records history.Log) {
	if merge.read[job] == nil {
		merge.read[job] = map[uint32]bool{}
	}
	read := merge.read[job]
	// Records that cannot be read fail the drill when it checks them.
	_ = records.Visit(history.Visitor{Reply: func(reply *history.Reply) {
		if merge.members[w.cast.Machines[reply.Machine].Enrollment] {
			for _, key := range reply.Keys {
				key.Groups(func(group uint32) { read[group] = true })
			}
		}
	}})
	merge.overrun = len(read) > int(w.cast.Work[job].Terms.Cap)
}

// reached reports whether the nth event's moment has come.
func (w *overrunWatch) reached(n int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.merges[n] != nil && w.merges[n].overrun
}
