package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/escrow"
	"capline/internal/proto/ident"
)

func TestAWriteThatHangsHoldsADeletionOnlyUntilSoonAfterItIsCutOff(t *testing.T) {
	for _, losesLead := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, id := &Store{Config: Config{Escrow: must.Get(escrow.Open(escrow.Config{Dir: t.TempDir()}))}}, ident.Job{1}
			expectHeld := func(want bool) {
				t.Helper()
				if _, err := s.serveArchived(t.Context(), placedJob{Job: id}); (err != nil) != want {
					t.Errorf("a deletion is told %v", err)
				}
			}
			tenure, end := context.WithCancel(t.Context())
			defer end()
			_, done := s.noteArchiving(tenure, id)
			defer done()
			if time.Sleep(time.Hour); losesLead {
				end()
			}
			expectHeld(true)
			time.Sleep(cutPatience / 2)
			expectHeld(true)
			time.Sleep(cutPatience)
			expectHeld(false)
		})
	}
}
