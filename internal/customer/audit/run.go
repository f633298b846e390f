package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"capline/internal/base/together"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A run is a job, rebuilt from the transcripts of its slices. A job in one piece has one slice.
type run struct {
	slices []*replay
	// signed has each slice's digest of its results, or zero.
	signed []ident.Hash
	// owners has what each has read of all slices, in the whole job's numbers.
	owners *owners
	// forbiddenBefore has what earlier runs gave to owners who turned out to be none of their readers.
	forbiddenBefore []job.Overrun
}

// An inheritance is what the runs of an input leave to the next.
type inheritance struct {
	// slices is empty before the first run.
	slices    []lineage
	forbidden []job.Overrun
}

// eachSlice does some work for each of so many slices, and returns the error of the first that has one.
func eachSlice(count int, work func(slice int) error) error {
	if count == 1 {
		return work(0)
	}
	return together.Each(count, func(i int) error { return inSlice(i, work(i)) })
}

func inSlice(index int, err error) error {
	if found, ok := errors.AsType[*Violation](err); ok {
		found.Slice = index + 1
	}
	return err
}

func atEntry(entry uint64, err error) error {
	if found, ok := errors.AsType[*Violation](err); ok {
		found.Entry = entry
	}
	return err
}

// verifyRun also returns the replayed job, if the bundle passed.
func verifyRun(ctx context.Context, bundle *Bundle, known Known, before inheritance) (*Report, *run, error) {
	report := newReport(bundle)
	proofs, err := report.checkAllProofs(bundle, known)
	if err != nil {
		return report, nil, report.conclude(err)
	}
	run, err := replayAll(ctx, bundle, proofs, before)
	if err == nil && len(run.slices) > 1 {
		err = run.checkAcross(report.signedAsRestored)
	}
	if err != nil {
		return report, nil, report.conclude(err)
	}
	report.sumUp(run)
	if report.signedAsRestored {
		report.noteRestored()
	}
	return report, run, nil
}

// checkAllProofs checks everything but the entries, and returns what it has found of each slice.
func (report *Report) checkAllProofs(bundle *Bundle, known Known) ([]proof, error) {
	first, err := report.checkFirst(bundle, known)
	if err != nil {
		return nil, err
	}
	parts := bundle.slices()
	manifests, proofs := make([]*pack.Manifest, len(parts)), make([]proof, len(parts))
	err = eachSlice(len(parts), func(i int) (err error) {
		manifests[i] = first
		if i > 0 {
			manifests[i], err = checkLater(parts[i], bundle, first.Later[i-1])
			if err != nil {
				return err
			}
		}
		proofs[i], err = checkProof(parts[i], manifests[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	report.Checkpoint, report.hasOutcome = string(bundle.checkpoints()), true
	for _, p := range proofs {
		report.hasOutcome = report.hasOutcome && p.outcome != nil
		report.signedAsRestored = report.signedAsRestored || p.outcome != nil && p.outcome.Restored
	}
	for _, earlier := range known.Earlier {
		if err := compareEarlier(earlier, parts, proofs); err != nil {
			return nil, err
		}
		report.EarlierCheckpoints++
	}
	report.noteSignedResults(proofs)
	err = eachSlice(len(parts), func(i int) error { return proofs[i].checkSeed(parts[i]) })
	if err == nil && len(parts) > 1 {
		err = checkCut(manifests)
	}
	return proofs, err
}

// noteSignedResults gives a job in slices the hash of their digests, once each has one.
func (report *Report) noteSignedResults(proofs []proof) {
	var all []byte
	isWhole := true
	for _, p := range proofs {
		all, isWhole = append(all, p.results[:]...), isWhole && p.results != ident.Hash{}
		report.needsOlder = report.needsOlder || p.outcome == nil && p.results != ident.Hash{}
	}
	if len(proofs) == 1 {
		report.ResultsDigest = proofs[0].results
	} else if isWhole {
		report.ResultsDigest = sha256.Sum256(all)
	}
}

func replayAll(ctx context.Context, bundle *Bundle, proofs []proof, before inheritance) (*run, error) {
	run, parts := &run{slices: make([]*replay, len(proofs)), signed: make([]ident.Hash, len(proofs)), forbiddenBefore: before.forbidden}, bundle.slices()
	_ = eachSlice(len(proofs), func(i int) error { // None fails.
		var own lineage
		if i < len(before.slices) {
			own = before.slices[i]
		}
		run.slices[i], run.signed[i] = newReplay(proofs[i].manifest, proofs[i].seed, own), proofs[i].results
		return nil
	})
	if err := run.slices[0].checkLineage(); err != nil {
		return nil, err
	} else if len(before.slices) > 0 && len(before.slices) != len(parts) {
		return nil, violation(Cap, "the run is in %d slices, and the run before it was in %d", len(parts), len(before.slices))
	}
	err := eachSlice(len(parts), func(i int) error {
		err := run.slices[i].checkLineage()
		if err == nil {
			err = run.slices[i].run(ctx, parts[i].Records)
		}
		if i > 0 && api.CodeOf(err) == api.Invalid { // The first slice shows whether the right runs were given.
			return violation(Cap, "%v", err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	run.joinOwners()
	return run, nil
}

// hasCharges reports whether every slice knows all that was given out before it. Until then none gives out anything.
func (run *run) hasCharges() bool {
	return !slices.ContainsFunc(run.slices, func(r *replay) bool { return !r.hasCharges() })
}

func (run *run) passOn() inheritance {
	next := inheritance{forbidden: run.forbiddenSoFar()}
	hasCharges := run.hasCharges()
	for _, r := range run.slices {
		next.slices = append(next.slices, r.passOn(hasCharges))
	}
	return next
}

// merges returns those of all slices. Most are in each.
func (run *run) merges() (all [][]uint32) {
	for _, r := range run.slices {
		for n, merge := range r.merges {
			if n >= len(all) || !slices.Equal(merge, all[n]) {
				all = append(all, merge)
			}
		}
	}
	return all
}

// joinOwners goes by every merge that any slice has.
func (run *run) joinOwners() {
	if len(run.slices) == 1 {
		run.owners = new(run.slices[0].owners) // a copy, so that a report does not keep the tasks in memory
		return
	}
	all := newOwners()
	for _, merge := range run.merges() {
		all.merge(merge)
	}
	mayRepeat := map[reader]bool{} // A slice that lacks a merge has that owner in parts.
	for _, r := range run.slices {
		first := r.manifest.Slice.First
		for _, o := range r.owners.list {
			if len(o.enrollments) == 0 {
				continue
			}
			owner := all.rootOf(o.lowest)
			record := &all.list[owner]
			record.groups, record.forbidden = appendShifted(record.groups, o.groups, first), appendShifted(record.forbidden, o.forbidden, first)
			if len(o.enrollments) < len(record.enrollments) {
				mayRepeat[owner] = true
			}
		}
	}
	// A slice finds a lost tag only by its own keys. What it gave to a forbidden reader of another counts all the same.
	for _, r := range run.slices {
		for _, o := range r.owners.list {
			if len(o.enrollments) == 0 || len(o.forbidden) > 0 {
				continue
			}
			if owner := all.rootOf(o.lowest); len(all.list[owner].forbidden) > 0 {
				record := &all.list[owner]
				record.forbidden, mayRepeat[owner] = appendShifted(record.forbidden, r.givenInThisRun(r.owners.rootOf(o.lowest)), r.manifest.Slice.First), true
			}
		}
	}
	for owner := range mayRepeat {
		record := &all.list[owner]
		record.groups, record.forbidden = slices.Compact(sorted(record.groups)), slices.Compact(sorted(record.forbidden))
	}
	for _, r := range run.slices {
		for _, finding := range r.findings[:r.answered] {
			all.list[all.rootOf(finding.enrollment)].acknowledge(finding)
		}
	}
	run.owners = all
}

// acknowledge takes the customer's answer to a bar, if that stood for all that the owner is known to have.
func (o *owner) acknowledge(finding barred) {
	if finding.forbidden && int(finding.groups) >= len(o.forbidden) {
		o.answered = len(o.forbidden)
	} else if !finding.forbidden && int(finding.groups) >= len(o.groups) {
		o.acknowledged = len(o.groups)
	}
}

func appendShifted(to, groups []uint32, by uint32) []uint32 {
	to = slices.Grow(to, len(groups))
	for _, group := range groups {
		to = append(to, group+by)
	}
	return to
}

// gaps names each slice whose record lacks a merge that another has, and that could have been a finding there.
func (run *run) gaps() (gaps []string) {
	for i, r := range run.slices {
		if len(run.slices) == 1 {
			break
		}
		for _, o := range run.owners.list {
			if len(o.enrollments) < 2 {
				continue
			} else if parts, readers := r.owners.partsOf(o.enrollments); parts > 1 && (readers > 1 || readers > 0 && !r.terms.Readers.IsZero()) {
				gaps = append(gaps, fmt.Sprintf("the record of slice %d was saved before enrollments %s were known to be one owner, who has read some of it. Save it again.", i+1, some(sorted(o.enrollments))))
				break
			}
		}
	}
	return gaps
}
