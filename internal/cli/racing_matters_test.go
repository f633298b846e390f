package cli

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/lab/functiontest"
)

func TestBatchesThatOpenAtOnceFareAsTheyWouldInTurn(t *testing.T) {
	// Every volume counts its IDs from D0, and has a family F.
	volume := func(t *testing.T, from int, matter string, terms ...string) []string {
		return append([]string{batchOf(t, from, 40, "F", 3), "--cap", "40%", "--matter", matter}, terms...)
	}
	race := func(t *testing.T, firm idleCustomer, first, second []string, want, jobs int) {
		t.Helper()
		colleague := firm.colleague()
		if code := firm.submitAround(func() { colleague.submit(first...) }, second...); code != want || firm.countJobs() != jobs {
			t.Errorf("exit code %d, and %d jobs", code, firm.countJobs())
		}
	}
	eachFirm(t, map[string]func(*testing.T, idleCustomer){
		"two matters with equal IDs": func(t *testing.T, firm idleCustomer) {
			module := filepath.Join(t.TempDir(), "sees-families.wasm")
			noError(t, os.WriteFile(module, functiontest.Tiny{Text: `{"abi": 1}`}.Assemble(), 0o600))
			race(t, firm, volume(t, 0, "acme", "--function", module), volume(t, 1000, "zenith", "--function", module), exitOK, 2)
		},
		"two matters with equal texts": func(t *testing.T, firm idleCustomer) {
			race(t, firm, volume(t, 0, "acme"), volume(t, 0, "zenith"), exitHeld, 1)
		},
		"one matter with equal IDs": func(t *testing.T, firm idleCustomer) {
			second := volume(t, 1000, "acme")
			race(t, firm, volume(t, 0, "acme"), second, exitHeld, 1)
			firm.refuses("--changed-texts", second...)
		},
		"one matter with IDs apart": func(t *testing.T, firm idleCustomer) {
			second := volume(t, 1000, "acme")
			underOtherIDs(t, second[0])
			race(t, firm, volume(t, 0, "acme"), second, exitOK, 2)
		},
	})
}
