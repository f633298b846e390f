package sim

import (
	"fmt"
	"os"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/long"
)

func TestNoStormGivesAKeyToAnOwnerWhoMayNotRead(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := uint64(firstReadersSeed); seed < firstReadersSeed+8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := simulate(t.Context(), must.Get(os.Executable()), seed); r.Failure != "" {
				t.Errorf("%s\n%s", r.history, r.Failure)
			}
		})
	}
}
