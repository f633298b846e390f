package directory

import (
	"errors"
	"maps"
	"slices"

	"capline/internal/proto/ident"
)

// A listTable records the customers' lists of sent documents.
type listTable struct {
	listTableUses

	// Lists are in the order in which they were added.
	Lists  []List
	byList map[ident.Job]int
	// ListKeys and Parts are by customer, and are never changed in place.
	ListKeys map[uint32]ident.Hash
	Parts    map[uint32]Part
}

// A List records that the blob store has the sealed list of an upload's documents. It outlasts the job.
type List struct {
	Customer uint32    `json:"customer"`
	Job      ident.Job `json:"job"`
	// Added and Noted are the versions that made the record and that last changed it.
	Added uint64 `json:"added"`
	Noted uint64 `json:"noted"`
	// Released tells that nobody read the upload and nobody ever will, so that its documents may be sent again.
	Released bool `json:"released,omitempty"`
	// Runs is how many the upload had when it was released. Earlier releases' records lack it.
	Runs int `json:"runs,omitempty"`
	// KeptNothing is the customer's word that the job kept no document from volunteers. A record that loses it errs on the safe side.
	KeptNothing bool `json:"kept_nothing,omitempty"`
}

// A ListFact is a List as it stood.
type ListFact struct {
	Customer    ident.Hash `json:"customer"`
	Job         ident.Job  `json:"job"`
	Released    bool       `json:"released,omitempty"`
	Runs        int        `json:"runs,omitempty"`
	KeptNothing bool       `json:"kept_nothing,omitempty"`
}

// Compared says which of a customer's lists a new upload was found to share no document with:
// those added up to Version, and those of the jobs in Besides.
type Compared struct {
	Version uint64      `json:"version"`
	Besides []ident.Job `json:"besides,omitempty"`
}

// ErrOvertaken refuses an upload that has not been compared with every list.
var ErrOvertaken = errors.New("overtaken")

// ListOf finds a job's list.
func (s *listTable) ListOf(job ident.Job) (List, bool) {
	if l := s.list(job); l != nil {
		return *l, true
	}
	return List{}, false
}

func (s *listTable) indexLists() {
	s.byList = make(map[ident.Job]int, len(s.Lists))
	for i, l := range s.Lists {
		s.byList[l.Job] = i
	}
}

func (s *listTable) list(job ident.Job) *List {
	if i, listed := s.byList[job]; listed {
		return &s.Lists[i]
	}
	return nil
}

// CheckCompared is the comparison in the compare-and-swap by which an upload opens.
func (s *listTable) CheckCompared(customer uint32, compared *Compared) error {
	if compared == nil {
		return nil
	}
	for _, l := range slices.Backward(s.Lists) {
		if l.Added <= compared.Version {
			break
		}
		if l.Customer == customer && !slices.Contains(compared.Besides, l.Job) {
			return errorf(ErrOvertaken, "job %s has opened since these documents were compared with those sent before", l.Job)
		}
	}
	return nil
}

// ensureList returns a job's list, which is valid until the next one is added.
func (s *listTable) ensureList(customer uint32, job ident.Job) *List {
	if l := s.list(job); l != nil {
		return l
	}
	s.Noting = s.nextVersion()
	s.byList[job] = len(s.Lists)
	s.touch(&s.recent.lists, len(s.Lists))
	s.Lists = append(s.Lists, List{Customer: customer, Job: job, Added: s.Noting, Noted: s.Noting})
	return &s.Lists[len(s.Lists)-1]
}

// SetListKey chooses the key that a customer's lists are sealed to, unless one has been chosen.
type SetListKey struct {
	Customer uint32     `json:"customer"`
	Key      ident.Hash `json:"key"`
}

func (s *listTable) setListKey(c *SetListKey) Outcome {
	keys := map[uint32]ident.Hash{c.Customer: c.Key}
	maps.Copy(keys, s.ListKeys)
	s.ListKeys = keys
	return Outcome{}
}

// ListKey is zero unless SetListKey has chosen one. A restore may have lost that, so the blob store's copy comes first.
func (s *listTable) ListKey(customer uint32) ident.Hash { return s.ListKeys[customer] }

// AddList records the list of an upload that opened before there were lists, or what its record lacks.
type AddList struct {
	Job         ident.Job `json:"job"`
	KeptNothing bool      `json:"kept_nothing,omitempty"`
}

func (s *listTable) addList(c *AddList) Outcome {
	j := s.job(c.Job)
	if j == nil {
		return refuse(ErrNotFound, "there is no job %s", c.Job)
	}
	l := s.ensureList(j.Customer, c.Job)
	s.noteKept(l, c.KeptNothing)
	return Outcome{Version: l.Noted}
}

func (s *listTable) noteKept(l *List, keptNothing bool) {
	if keptNothing && !l.KeptNothing {
		s.Noting = s.nextVersion()
		l.KeptNothing, l.Noted = true, s.Noting
		s.touch(&s.recent.lists, s.byList[l.Job])
	}
}

// Release lets an upload's documents be sent again, and bars any further run of it.
// Its proposer has seen all the upload's Runs end without a grant.
type Release struct {
	Job  ident.Job `json:"job"`
	Runs int       `json:"runs"`
}

func (s *listTable) release(c *Release) Outcome {
	mayHaveMore := func(slice Job) bool { return len(s.Runs(slice.Order.ID)) != c.Runs || !s.KnowsEveryRun(slice.Order.ID) }
	if all := s.Slices(c.Job); len(all) == 0 || slices.ContainsFunc(all, mayHaveMore) {
		return refuse(ErrConflict, "the documents of job %s may have had another run", c.Job)
	}
	s.markReleased(s.ensureList(s.job(c.Job).Customer, c.Job), c.Runs)
	return Outcome{Version: s.Latest}
}

func (s *listTable) markReleased(l *List, runs int) {
	if s.Begun {
		l.Runs = max(l.Runs, runs)
	}
	if !l.Released {
		s.Noting = s.nextVersion()
		l.Released, l.Noted = true, s.Noting
		s.touch(&s.recent.lists, s.byList[l.Job])
	}
}

// dropUnsavedReleases forgets those of a backup's releases that a later life may not have heard of. Any that the register
// did get come back from it, and no job that rests on one starts before that.
func (s *listTable) dropUnsavedReleases() {
	for i := range s.Lists {
		l := &s.Lists[i]
		l.Released = l.Released && l.Noted <= s.Registered
	}
}

// voidOutrunReleases takes back the release of each upload that another life ran again, or that a rollback has put in doubt.
func (s *listTable) voidOutrunReleases() {
	for i := range s.Lists {
		l := &s.Lists[i]
		runs := s.Runs(l.Job)
		l.Released = l.Released && len(runs) <= max(1, l.Runs) && !slices.ContainsFunc(runs, func(j Job) bool { return j.ReadsForgotten })
	}
}

// Released reports whether the documents of an upload, or of the one that it is a slice of, may be sent again.
func (s *listTable) Released(job ident.Job) bool {
	l := s.list(s.WholeID(job))
	return l != nil && l.Released
}

func (s *listTable) listFacts(since uint64) (facts []Fact) {
	for i := range s.recent.lists.after(since, len(s.Lists)) {
		if l := &s.Lists[i]; l.Noted > since {
			facts = append(facts, Fact{List: &ListFact{s.CustomerHash(l.Customer), l.Job, l.Released, l.Runs, l.KeptNothing}})
		}
	}
	return facts
}

func (s *listTable) inheritList(fact *ListFact) {
	customer := s.byHash[fact.Customer]
	if customer.role != Customer || customer.id == 0 {
		return // as in enrollmentOf
	}
	l := s.ensureList(customer.id, fact.Job)
	s.noteKept(l, fact.KeptNothing)
	if fact.Released {
		s.markReleased(l, fact.Runs)
	}
}
