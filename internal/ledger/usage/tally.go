package usage

import (
	"errors"
	"maps"
	"math/bits"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

const recordVersion = 1

// faultyAnswer is added to the number of a result that says that a document failed.
const faultyAnswer = 64

// A record is one ended job's work, as it is stored. It has no job's ID or name, and no task's number.
type record struct {
	Version int `json:"capline_usage"`
	// Customer is the name that it was invited under, which outlasts even a restore that loses its account.
	Customer string `json:"customer"`
	// Jobs is zero for all slices of a job but its first.
	Jobs uint64 `json:"jobs"`
	Size size   `json:"size"`
	// Groups and Combines count the tasks that had an agreed result.
	Groups   uint64  `json:"groups"`
	Combines uint64  `json:"combines"`
	Owners   []share `json:"owners"`

	// events is how many the transcript had when the job ended. Of two copies of a job, the one with more got further.
	events uint64
}

// A size is a job's whole input, as its manifest has it.
type size struct {
	Groups    uint64 `json:"groups"`
	Documents uint64 `json:"documents"`
	Bytes     uint64 `json:"bytes"`
}

// work values some groups by the job's mean, since the ledgers do not know what is in each.
func (s size) work(groups, combines uint64) api.Work {
	part := func(whole uint64) uint64 {
		high, low := bits.Mul64(whole, min(groups, s.Groups))
		quotient, _ := bits.Div64(high, low, max(1, s.Groups))
		return quotient
	}
	return api.Work{Groups: groups, Combines: combines, Documents: part(s.Documents), InputBytes: part(s.Bytes)}
}

// A share is one enrollment's results in a job.
type share struct {
	Enrollment ident.Enrollment `json:"e"`
	Groups     uint32           `json:"g,omitempty"`
	Combines   uint32           `json:"c,omitempty"`
	Refuted    uint32           `json:"r,omitempty"`
}

// A vote is one result for a task.
type vote struct {
	by     ident.Enrollment
	answer uint32
	// merges is how many had come before it.
	merges int
	void   bool
}

// A ballot is the votes on a task that has not been counted yet.
type ballot struct {
	votes []vote
}

// A counter replays a transcript. It holds only the tasks that are open, and those that a merge has doubted.
type counter struct {
	record
	quorum  int
	shares  map[ident.Enrollment]*share
	ballots map[ident.Task]*ballot
	doubted map[ident.Task]bool
	owners  owners
}

// tally counts a job's transcript up to the job's end. Later merges are left out, so that a bill never changes.
func tally(order *job.Order, records [][]byte) (record, error) {
	c := counter{quorum: order.Terms.Quorum(), shares: map[ident.Enrollment]*share{}, ballots: map[ident.Task]*ballot{}, doubted: map[ident.Task]bool{}}
	c.Version, c.Size = recordVersion, size{uint64(order.Terms.Groups), order.Terms.Documents, order.InputBytes}
	if order.Slice.Index == 0 {
		c.Jobs = 1
	}
	err := untilEnd(records, func(event transcript.Event) {
		c.events++
		if event.Kind == transcript.Void {
			c.doubted[event.Task] = true
		}
	})
	if err == nil {
		err = untilEnd(records, c.replay)
	}
	for task, b := range c.ballots {
		c.count(task, b, b.agreed(c.quorum))
	}
	for _, e := range slices.Sorted(maps.Keys(c.shares)) {
		c.Owners = append(c.Owners, *c.shares[e])
	}
	return c.record, err
}

var errEnded = errors.New("the job has ended")

func untilEnd(records [][]byte, visit func(transcript.Event)) error {
	for _, events := range records {
		err := transcript.Read(events, func(event transcript.Event) error {
			if event.Kind == transcript.Finish || event.Kind == transcript.Cancel {
				return errEnded
			}
			visit(event)
			return nil
		})
		if errors.Is(err, errEnded) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *counter) replay(event transcript.Event) {
	b := c.ballots[event.Task]
	switch {
	case event.Kind == transcript.Merge:
		c.owners.merge(event.List)
	case event.Kind == transcript.Report:
		if b == nil {
			b = new(ballot)
			c.ballots[event.Task] = b
		}
		b.votes = append(b.votes, vote{by: event.Enrollment, answer: event.Number, merges: c.owners.merges})
	case b == nil:
	case event.Kind == transcript.Void:
		// The event names the enrollment that drew the task, and any of its owner's may have reported.
		drew := func(v vote) bool {
			return !v.void && c.owners.of(v.by, v.merges) == c.owners.of(event.Enrollment, v.merges)
		}
		if at := slices.IndexFunc(b.votes, drew); at >= 0 {
			b.votes[at].void = true
		}
	case event.Kind == transcript.Accept && !c.doubted[event.Task]:
		c.count(event.Task, b, event.Number)
		delete(c.ballots, event.Task)
	}
}

// agreed returns the answer that has enough votes which are not void, or zero. A failure takes one more, as in the kernel.
func (b *ballot) agreed(quorum int) uint32 {
	votes := map[uint32]int{}
	for _, v := range b.votes {
		if v.void {
			continue
		}
		votes[v.answer]++
		if votes[v.answer] >= quorum+int(v.answer/faultyAnswer) {
			return v.answer
		}
	}
	return 0
}

// count adds a task. One with no agreed answer counts for nobody, and against nobody.
func (c *counter) count(task ident.Task, b *ballot, agreed uint32) {
	switch {
	case agreed == 0:
		return
	case task.IsCombine():
		c.Combines++
	default:
		c.Groups++
	}
	for _, v := range b.votes {
		switch {
		case v.answer != agreed:
			c.shareOf(v.by).Refuted++
		case v.void:
		case task.IsCombine():
			c.shareOf(v.by).Combines++
		default:
			c.shareOf(v.by).Groups++
		}
	}
}

func (c *counter) shareOf(e ident.Enrollment) *share {
	if c.shares[e] == nil {
		c.shares[e] = &share{Enrollment: e}
	}
	return c.shares[e]
}

// owners is a union-find that can answer for any earlier moment, since each link keeps the merge that made it.
type owners struct {
	links  map[ident.Enrollment]link
	merges int
}

type link struct {
	to    ident.Enrollment
	merge int
}

// of returns the enrollment that stood for another's owner after so many merges.
func (o *owners) of(e ident.Enrollment, merges int) ident.Enrollment {
	for l, linked := o.links[e]; linked && l.merge < merges; l, linked = o.links[e] {
		e = l.to
	}
	return e
}

func (o *owners) merge(enrollments []uint32) {
	if o.links == nil {
		o.links = map[ident.Enrollment]link{}
	}
	o.merges++
	for _, e := range enrollments {
		first, other := o.of(ident.Enrollment(enrollments[0]), o.merges), o.of(ident.Enrollment(e), o.merges)
		if other != first {
			o.links[other] = link{first, o.merges - 1}
		}
	}
}
