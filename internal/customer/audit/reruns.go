package audit

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// partGroups is how many groups each link in the digest of a run's charges covers.
const partGroups = 4096

// A lineage ties a run to those of the same input before it.
//
// A rerun's transcript lists what it inherited, so it can be replayed alone. With the earlier runs at hand, that list is
// compared with what they gave out. The rerun's accounts are then the union over all the runs, and its cap holds for them all.
type lineage struct {
	// earlier lists the runs that were audited before this one, and before is the last of them that had its charges.
	earlier []ident.Job
	before  *replay
	// whole tells that the runs reach back to the one that uploaded the input.
	whole bool

	// nextPrior is the lowest group that the next Prior entry may name.
	nextPrior uint32
	skipped   uint32
	merges    [][]uint32
	// mergesAtEnd is how many merges the run knew of when it ended, which any later run must know too.
	mergesAtEnd int
}

// hasCharges reports whether the run knows all that was given out before it. Until then it gives out nothing.
func (r *replay) hasCharges() bool { return r.manifest.Rerun == nil || r.stored == r.terms.Groups }

// passOn returns the lineage of the run after this one. counts tells that all of this run had its charges.
func (r *replay) passOn(counts bool) lineage {
	next := lineage{earlier: append(r.earlier, r.manifest.Job), before: r.before, whole: r.whole || r.manifest.Rerun == nil}
	if counts {
		next.before, r.before = r, nil
	}
	return next
}

func (r *replay) input() ident.Job {
	if r.manifest.Rerun != nil {
		return r.manifest.Rerun.Job
	}
	return r.manifest.Job
}

// checkLineage comes before the replay.
func (r *replay) checkLineage() error {
	switch before := r.before; {
	case before == nil:
	case r.manifest.Rerun == nil || r.input() != before.input():
		return api.Errorf(api.Invalid, "job %v is not a later run of the input of job %v: give the runs of one input, oldest first", r.manifest.Job, before.manifest.Job)
	case !before.state.Ended():
		return api.Errorf(api.Invalid, "the record of the earlier run %v stops before its end: get it again", before.manifest.Job)
	case r.terms.Groups != before.terms.Groups || r.terms.Cap > before.terms.Cap:
		return violation(Cap, "the run has a cap of %d of %d groups, and the run before it had %d of %d", r.terms.Cap, r.terms.Groups, before.terms.Cap, before.terms.Groups)
	case !r.terms.Readers.Within(before.terms.Readers):
		return violation(Readers, "the run admits owners whom the run before it did not")
	}
	return nil
}

// prior takes one group's readers in earlier runs, and whether this run leaves it out.
func (r *replay) prior(event transcript.Event) error {
	t := r.task(event.Task)
	if r.hasCharges() || t == nil || t.id.IsCombine() || t.id.Index() < r.nextPrior {
		return violation(Procedure, "the charges of earlier runs for task %v are out of place", event.Task)
	}
	r.nextPrior = t.id.Index() + 1
	if event.Number != 0 {
		t.outcome = retired
		r.skipped++
	}
	for _, e := range event.List {
		who := r.owners.readerOf(ident.Enrollment(e))
		if owner := r.owners.root(who); !r.knows(owner, t) {
			r.owners.list[owner].groups = append(r.owners.list[owner].groups, t.id.Index())
		}
		t.attempts = append(t.attempts, attempt{reader: who, stage: inherited})
	}
	return nil
}

func (r *replay) inherit(event transcript.Event) error {
	for group := range r.terms.Groups {
		if (r.groups[group].outcome == retired) != r.manifest.Skipped.Has(group) {
			return violation(Manifest, "the run and its manifest differ on whether group %d is left out", group)
		}
	}
	after, named := transcript.Predecessor(event)
	if r.hasCharges() || !named || !sameHash(event.List[:hashWords], r.digestOfCharges(r)) {
		return violation(Cap, "the charges that the run inherits are not those that their digest stands for")
	}
	if before := r.before; before != nil {
		switch {
		// A later slice may name a run that ended before the first had inherited. That run gave out nothing, so it need not be at hand.
		case !slices.Contains(r.earlier, after) && r.manifest.Slice.Index == 0:
			return api.Errorf(api.Invalid, "job %v follows the run %v, which is missing: give every run between, oldest first", r.manifest.Job, after)
		case !sameHash(event.List[:hashWords], r.digestOfCharges(before)):
			return violation(Cap, "the charges that the run inherits are not what the runs up to %v gave out", before.manifest.Job)
		case len(r.merges) < before.mergesAtEnd || !slices.EqualFunc(r.merges[:before.mergesAtEnd], before.merges[:before.mergesAtEnd], slices.Equal):
			return violation(Cap, "the run has forgotten owners whom the run %v knew to be one", before.manifest.Job)
		}
	}
	for owner := range r.owners.list {
		r.expectOverrun(reader(owner))
		if record := &r.owners.list[owner]; r.isSlice() && len(record.groups) > 0 {
			r.noteReading(reader(owner))
		}
	}
	slices.SortFunc(r.step.overruns, func(a, b job.Exposure) int { return cmp.Compare(a.Owner, b.Owner) })
	r.stored = r.terms.Groups
	r.fillWindow()
	return nil
}

// digestOfCharges covers who has read each group by the end of a run, and which groups this one leaves out.
func (r *replay) digestOfCharges(run *replay) (sum ident.Hash) {
	var part []byte
	var readers []ident.Enrollment
	for group := range r.groups {
		t := &run.groups[group]
		if readers = run.appendEnrollments(readers[:0], t); t.combine != 0 {
			readers = run.appendEnrollments(readers, run.task(t.combine))
		}
		slices.Sort(readers)
		part = codec.AppendList(codec.AppendBool(part, r.groups[group].outcome == retired), slices.Compact(readers))
		if (group+1)%partGroups == 0 || group+1 == len(r.groups) {
			sum, part = sha256.Sum256(append(sum[:], part...)), part[:0]
		}
	}
	return sum
}

func (r *replay) appendEnrollments(list []ident.Enrollment, t *task) []ident.Enrollment {
	for _, a := range t.attempts {
		list = append(list, r.owners.names[a.reader])
	}
	return list
}

var errFound = errors.New("the search is over")

// Predecessor returns the run whose charges this one says that it inherited. It is unchecked until the bundle is verified.
func (b *Bundle) Predecessor() (id ident.Job, found bool) {
	for _, record := range b.Records {
		if transcript.Read(record, func(event transcript.Event) error {
			if id, found = transcript.Predecessor(event); found || event.Kind == transcript.Draw {
				return errFound
			}
			return nil
		}) != nil {
			break
		}
	}
	return id, found
}
