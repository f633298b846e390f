package policy_test

import (
	"testing"
	"time"

	"capline/internal/proto/spec"
)

func TestAGroupWhoseDocumentsEachHaveTheTimeLimitIsAwaited(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * time.Millisecond
	f.takes(5*50*time.Second, 5*50*time.Second)
	all := f.enroll(12, 1)
	f.vary(all, [2]int{16, 16}, [2]float64{1, 1})
	asked := withMemory(terms(80, 32), 64)
	asked.Documents, asked.Combine, asked.Function.Format, asked.Function.Seconds = 5*80, false, spec.OneByOne, 60
	f.ends(f.submit(asked), 15*time.Minute)
	dealt := 0
	for _, m := range all {
		dealt += m.dealt
	}
	if dealt != 2*80 {
		t.Errorf("%d cards were dealt for 80 groups, though no machine was late", dealt)
	}
}
