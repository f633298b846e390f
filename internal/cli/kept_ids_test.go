package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/lab/clustertest"
)

func TestWhatTheLastReleaseKeptIsKeptByABatchWithNothingElseOfItsJob(t *testing.T) {
	t.Parallel()
	release, cluster := clustertest.Release(t, "7781b03"), newIdleCustomer(t)
	batch := func(family string, members int, prefix string, others int) []string {
		rows := []byte("id,family,text\n")
		for i := range members {
			rows = fmt.Appendf(rows, "BIG-%d,%s,board paper %[1]d\n", i, family)
		}
		for i := range others {
			rows = fmt.Appendf(rows, "%s-%d,,letter %[1]s %[2]d\n", prefix, i)
		}
		path := filepath.Join(t.TempDir(), "batch.csv")
		noError(t, os.WriteFile(path, rows, 0o600))
		return append(keepingLarge, path)
	}
	for i, c := range []struct {
		deleted        bool
		family         string
		members, local int
	}{{false, "F", 50, 50}, {true, "F", 50, 50}, {false, "", 50, 50}, {false, "F", 20, 20}, {false, "", 20, 20}} {
		firm := cluster.another(i)
		job := firm.submitWith(release, batch("F", 50, "A", 50)...)
		if c.deleted {
			firm.run(exitOK, "delete", job, "--yes")
		} else {
			firm = firm.colleague()
		}
		if next := firm.submit(batch(c.family, c.members, "B", 300)...); next.Local != c.local || next.Known != 0 {
			t.Errorf("%+v: %d were kept and %d left out", c, next.Local, next.Known)
		}
	}
}
