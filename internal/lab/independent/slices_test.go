//go:build unix

package independent

import (
	"testing"

	"capline/client"
	"capline/internal/proto/api"
)

func TestAJobInSlicesKeepsEveryPromiseThroughACrashAMergeAndARerun(t *testing.T) {
	playScene(t, func(s *scene) {
		_, err := api.SetSlicing.Call(s.ctx, s.operator.Caller(), api.Slicing{Groups: 100, Machines: 1})
		must(s.t, err)
		credential, _ := s.placerCredential()
		s.fleet.start(s.enroll("home", 60, 1), honest)
		s.fleet.start(s.enroll("giant", 1, 20), honest)
		aliases := s.fleet.start(s.enroll("alias", 4, 6), honest)
		s.fleet.grab(s.enroll("grabber", 1, 2), s.dialLedgers(s.fleet.ctx, credential))
		o, err := s.prepare(s.dice, 300, client.JobOptions{Cap: client.Percent(40)})
		must(s.t, err)
		must(s.t, s.submit(s.customer, o))
		if status := s.awaitStatus(o, "it deals", func(status client.JobStatus) bool { return status.Grants > 0 }); len(status.Slices) != 3 {
			s.t.Fatalf("the job is %+v", status)
		}
		s.crashLedgers()
		s.merge(aliases[:2]...)
		must(s.t, s.follow(s.customer, o, s.dice, nil))
		again, err := s.rerun(s.customer, o, o, client.RerunOptions{Function: &client.Function{Cost: 2}})
		must(s.t, err)
		s.awaitStatus(again, "the rerun deals", func(status client.JobStatus) bool { return status.Grants > 0 })
		s.merge(aliases...)
		must(s.t, s.follow(s.customer, again, s.dice, nil))
	})
}
