package policy_test

import (
	"testing"
	"time"
)

func TestBoundsCountTheOwnersWhomSomethingKeepsFromAJob(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.step = 100 * ms
	f.takes(20*time.Second, 20*time.Second)
	all := f.enroll(60, 1)
	quick, small, leaver := all[:3], all[3:8], all[8]
	f.vary(quick, [2]int{1, 1}, [2]float64{100, 100})
	for _, m := range small {
		m.memoryMiB = 128
	}
	j := f.submit(withMemory(terms(100, 40), 1024))
	f.runFor(15 * time.Second)
	f.drop(leaver, time.Hour)
	f.p.Left(leaver.enrollment)
	f.runFor(4 * time.Second)
	b := f.p.Bounds(j.View())
	if b.Owners != 60 || b.AtLimit != 3 || b.LackMemory != 5 || b.Gone != 1 || b.Free() != 51 || b.Late == 0 || b.Attempts < 50 || b.FreshCards != j.FreshLeft() {
		t.Errorf("its bounds are %+v", b)
	}
	if f.finish(j, 10*time.Minute); f.p.Bounds(j.View()) != nil {
		t.Error("it has bounds after its end")
	}
}
