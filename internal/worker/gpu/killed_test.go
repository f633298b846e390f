package gpu

import (
	"sync"
	"testing"

	"capline/internal/lab/gpusim/mockdriver"
)

func TestAProcessThatIsKilledInAnyOfTheDriversFunctionsGivesNoWrongNumbers(t *testing.T) {
	var mu sync.Mutex
	var r *rig
	killedIn, killed := map[string]bool{}, false
	// Each try is killed in the first function that no earlier one was.
	opened := newRig(t, mockdriver.Options{Before: func(function string) int {
		mu.Lock()
		defer mu.Unlock()
		if r != nil && !killed && !killedIn[function] {
			r.change(func() {
				if killed = r.session != nil; killed {
					killedIn[function], _ = true, r.session.process.command.Process.Kill()
				}
			})
		}
		return 0
	}}, false)
	for again := true; again; {
		mu.Lock()
		r, killed = opened, false
		mu.Unlock()
		b, err := opened.Open(t.Context(), firstJob, &opened.trial.Model)
		if err == nil {
			err = opened.run(t.Context(), b)
			b.Close()
		}
		opened.awaitFreed()
		opened.change(func() { opened.fault = nil })
		mu.Lock()
		if r, again = nil, killed; !killed && (err != nil || !killedIn["cuInit"] || !killedIn["cuLaunchKernel"]) {
			t.Errorf("with no kill it gives %v, after kills in %v", err, killedIn)
		}
		mu.Unlock()
	}
}
