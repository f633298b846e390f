//go:build unix

package independent

import (
	"slices"
	"testing"

	"capline/client"
)

const nda = "nda"

func (r *recorder) setTag(has bool, owners ...owner) {
	request := client.TagsRequest{Take: []string{nda}}
	if has {
		request.Give, request.Take = request.Take, nil
	}
	for _, o := range owners {
		request.Names = append(request.Names, o.Name)
	}
	sent := r.now()
	must(r.t, r.insist(func() error { _, err := r.operator.SetTags(r.ctx, request); return err }))
	span := r.since(sent)
	r.write(func(h *History) {
		for _, o := range owners {
			if has {
				h.Taggings = append(h.Taggings, Tagging{span, o.Enrollment, nda, Span{Never, Never}})
			} else {
				h.Taggings[slices.IndexFunc(h.Taggings, func(t Tagging) bool { return t.Enrollment == o.Enrollment })].Taken = span
			}
		}
	})
}

// Those who may not read also bid through a dishonest placer of their own.
func TestNoKeyGoesToAnOwnerWhoMayNotReadThroughACrashAMergeAndARerun(t *testing.T) {
	playScene(t, func(s *scene) {
		credential, _ := s.placerCredential()
		homes, rival := s.fleet.start(s.enroll("home", 60, 1), honest), s.enroll("rival", 1, 6)
		s.fleet.start(s.enroll("stranger", 5, 1), honest)
		s.fleet.grab(rival, s.dialLedgers(s.fleet.ctx, credential))
		s.setTag(true, slices.Concat(homes, rival)...)
		readers, err := s.customer.Readers(s.ctx, client.ReadersRequest{Require: []string{nda}, Exclude: []string{rival[0].Name}})
		must(s.t, err)
		o, err := s.prepare(s.dice, 2000, client.JobOptions{Cap: client.Percent(50), Readers: readers})
		must(s.t, err)
		must(s.t, s.submit(s.customer, o))
		s.await("the owner to be merged has read", func() bool {
			list, err := s.customer.Exposures(s.ctx, o.ID(), 0)
			must(s.t, err)
			for _, e := range list.Exposures {
				if e.Owner == homes[0].Enrollment {
					return true
				}
			}
			return false
		})
		s.unsteady(homes[1:4]...)
		s.setTag(false, homes[1:4]...)
		s.merge(homes[0], rival[0])
		s.crashLedgers()
		must(s.t, s.follow(s.customer, o, s.dice, nil))

		narrower, err := s.customer.Readers(s.ctx, client.ReadersRequest{Exclude: []string{homes[5].Name}})
		must(s.t, err)
		again, err := s.rerun(s.customer, o, o, client.RerunOptions{Readers: narrower})
		must(s.t, err)
		if again.Terms().Readers != readers.And(narrower) {
			s.t.Errorf("the rerun's readers are %+v", again.Terms().Readers)
		}
		must(s.t, s.follow(s.customer, again, s.dice, nil))
	})
}
