package job

import "testing"

func TestALargeOwnersCoresCountOnlyAsFarAsItsLimit(t *testing.T) {
	terms := Terms{Groups: 100, Checks: 1}
	for limit, want := range map[uint32]int{100: 8, 50: 5, 40: 5, 39: 0} {
		if got := terms.BusyCores([]float64{0, 1, 1, 1000, 1, 1}, limit); got != want {
			t.Errorf("a limit of %d keeps %d cores busy, and should keep %d", limit, got, want)
		}
	}
}
