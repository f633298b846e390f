package sim

import (
	"context"
	"slices"
	"time"

	"capline/client"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
	jobs "capline/internal/proto/job"
)

// From firstReadersSeed on, every job requires theTag and excludes the first owner. The second is never given the tag.
const (
	firstReadersSeed                       = 1_000_000
	theTag                                 = "nda"
	excluded, neverTagged ident.Enrollment = 1, 2
)

func (p plan) readers() client.Readers {
	if p.seed < firstReadersSeed || p.overload {
		return client.Readers{}
	}
	return client.Readers{Require: theTag, Exclude: jobs.EnrollmentsOf(excluded)}
}

func (w *world) tagNewcomers(ctx context.Context, invitations []client.Invitation) error {
	request := client.TagsRequest{Give: []string{theTag}}
	for _, invitation := range invitations {
		if !w.plan.readers().IsZero() && invitation.Enrollment != neverTagged {
			request.Names = append(request.Names, invitation.Name)
		}
	}
	_, err := w.operator.SetTags(ctx, request)
	return err
}

// retag takes the tag from a few owners during the storm, and gives it back to most.
func (w *world) retag() {
	dice, owners := w.plan.dice(streamTags), w.regulars()[neverTagged:]
	for _, at := range dice.Perm(len(owners))[:3] {
		time.Sleep(between(dice, 0, w.plan.storm/4))
		names := []string{w.cast.Enrollments[owners[at]].Name}
		_, err := w.operator.SetTags(w.ctx, client.TagsRequest{Names: names, Take: []string{theTag}})
		w.demand(err, "taking a tag")
		w.note("tags taken", names[0])
		lack := w.noteCharges(check.Closure{Since: time.Now().UnixNano(), Enrollments: []uint32{owners[at]}, Cause: "it lost its tag"})
		if dice.IntN(3) > 0 {
			time.Sleep(between(dice, 0, 3*time.Second))
			lack.Until = time.Now().UnixNano()
			_, err = w.operator.SetTags(w.ctx, client.TagsRequest{Names: names, Give: []string{theTag}})
			w.demand(err, "giving a tag back")
		}
		w.untagged = append(w.untagged, lack)
	}
}

// mergedWith returns when each enrollment of an owner was acknowledged to be one with this one.
func (w *world) mergedWith(place uint32) map[uint32]int64 {
	since := map[uint32]int64{place: 0}
	for n, latest := range w.merges {
		for range n + 1 { // The latest may have joined a whole chain.
			for _, merge := range w.merges[:n+1] {
				_, hasFirst := since[merge.Enrollments[0]]
				if _, hasSecond := since[merge.Enrollments[1]]; hasFirst && !hasSecond {
					since[merge.Enrollments[1]] = latest.Acked
				} else if hasSecond && !hasFirst {
					since[merge.Enrollments[0]] = latest.Acked
				}
			}
		}
	}
	return since
}

// shutOut returns the times at which each enrollment may not read.
func (w *world) shutOut() (closures []check.Closure) {
	if w.plan.readers().IsZero() {
		return nil
	}
	always := []check.Closure{{Enrollments: []uint32{w.places[excluded]}, Cause: "it was excluded"}, {Enrollments: []uint32{w.places[neverTagged]}, Cause: "it got no tag"}}
	for _, own := range append(always, w.untagged...) {
		for place, since := range w.mergedWith(own.Enrollments[0]) {
			closures = append(closures, check.Closure{Since: max(since, own.Since), Until: own.Until, Enrollments: []uint32{place}, Cause: own.Cause + ", or was merged with such an owner"})
		}
	}
	return closures
}

// judgeForbidden demands that a job reports each enrollment which had a key, and is one with an owner who never could have.
func (w *world) judgeForbidden(j *job, overruns []jobs.Overrun) {
	if w.plan.readers().IsZero() {
		return
	}
	w.count("forbidden readers", len(jobs.Forbidden(overruns)))
	for _, e := range []ident.Enrollment{excluded, neverTagged} {
		owner, reported := w.mergedWith(w.places[e]), slices.ContainsFunc(jobs.Forbidden(overruns), func(o jobs.Overrun) bool { return slices.Contains(o.Enrollments, e) })
		w.demand(j.recorded().Visit(history.Visitor{Reply: func(reply *history.Reply) {
			if _, theirs := owner[w.cast.Machines[reply.Machine].Enrollment]; theirs && !reported {
				w.failf("%s: readers: the owner of enrollment %d has had keys, and the job does not say so", j.Name, e)
			}
		}}), j.Name)
	}
}
