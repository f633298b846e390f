package presence

import (
	"testing"
	"time"
)

func TestPlansShareAPassOnlyInALargeFleet(t *testing.T) {
	for machines, want := range map[int]int{1000: 200, 1_000_000: 4} {
		var shared sharedPasses[int, int]
		passes, start := 0, time.Now()
		for i := range 200 {
			got := shared.answer(i%2, start.Add(time.Duration(i)*50*time.Millisecond), func() (int, int) {
				passes++
				return i % 2, machines
			})
			if got != i%2 {
				t.Fatal("a plan got another's answer")
			}
		}
		if passes != want {
			t.Errorf("ten seconds of two questions took %d passes over %d machines", passes, machines)
		}
	}
}
