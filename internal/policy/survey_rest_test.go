package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"capline/internal/kernel"
)

func TestASlowSurveyLeavesMostOfTheTimeToRequestsThatWait(t *testing.T) {
	t.Parallel()
	const entry, span = 20 * time.Millisecond, time.Minute
	for _, c := range []struct {
		survey      time.Duration
		asks        []*Ask
		least, most int
	}{
		{survey: 0, asks: []*Ask{{Machine: 1, Enrollment: 1}}, least: 599, most: 601},
		{survey: 480 * time.Millisecond, asks: []*Ask{{Machine: 1, Enrollment: 1}}, least: 39, most: 41},
		{survey: 480 * time.Millisecond, least: 119, most: 121},
	} {
		p, surveys := New(new(kernel.Kernel).View(), rand.New(rand.NewPCG(1, 1))), 0
		for took := entry; p.fleet.now < span; {
			p.Plan(Conditions{Elapsed: took, Planning: took, Serving: true}, c.asks)
			if took = entry; p.surveyAt == p.fleet.now+surveyEvery {
				took, surveys = took+c.survey, surveys+1
			}
		}
		if surveys < c.least || surveys > c.most {
			t.Errorf("with %d requests in each entry, a minute has %d surveys of %v, want %d to %d", len(c.asks), surveys, c.survey, c.least, c.most)
		}
	}
}
