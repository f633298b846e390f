package policy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/proto/job"
)

func TestAJobThatLosesReadersFinishesOrAsksForEnoughMore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, dice := newFleet(t, seed), rand.New(rand.NewPCG(seed, 3))
			asked := terms(120, []uint32{120, 60, 30}[dice.IntN(3)])
			asked.Combine = dice.IntN(3) > 0
			f.takes(200*time.Millisecond, time.Second)
			ms, rival, spare := f.enroll(asked.Plan(0).OwnersMissing+dice.IntN(8), 1), f.enroll(1, 1), f.enroll(60, 1)
			asked.Readers = job.Readers{Require: "nda", Exclude: job.EnrollmentsOf(rival[0].enrollment)}
			f.tag(append(rival, ms...), "nda")
			j := f.submit(asked)
			for range 1 + dice.IntN(8) {
				f.runFor(time.Duration(dice.IntN(8000)) * time.Millisecond)
				switch one := ms[dice.IntN(len(ms)):][:1]; dice.IntN(6) {
				case 0:
					f.failOver()
				case 1:
					f.tag(one, "nda")
				case 2:
					if j.Admits(one[0].enrollment) {
						f.merge(one[0].enrollment, rival[0].enrollment)
					}
				default:
					f.tag(one, "")
				}
			}
			for holds := 0; !j.Ended(); holds++ {
				f.runUntil(15*time.Minute, func() bool { return j.Ended() || f.now%time.Second == 0 && f.status(j).State == job.Held })
				switch s := f.status(j); {
				case j.Ended():
				case s.State != job.Held || holds == 4:
					t.Fatalf("after %d holds the job is %+v", holds, s)
				case s.Hold == job.HoldOwners:
					f.tag(spare[:s.OwnersMissing], "nda")
					spare = spare[s.OwnersMissing:]
					f.runFor(10 * time.Second)
				default:
					f.resume(j, false)
				}
			}
		})
	}
}
