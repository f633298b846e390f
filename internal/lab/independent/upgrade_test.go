//go:build unix

package independent

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

var (
	upgradeFrom = flag.String("from", "", "the absolute path of a released binary, to upgrade from")
	upgradeTo   = flag.String("to", "", "the binary to upgrade to, if not this tree's. In a release's tree this tries that release's machines and customers")
)

func TestARollingUpgradeKeepsEveryPromise(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("this needs a released binary in -from")
	}
	newStore, next := startS3(t), *upgradeTo
	if next == "" {
		next = clustertest.Binary(t)
	}
	for _, ledgersFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("ledgers first is ", ledgersFirst), func(t *testing.T) {
			t.Parallel()
			installed := filepath.Join(t.TempDir(), "capline")
			install := func(binary string) {
				_ = os.Remove(installed) // it may not be there yet
				must(t, os.Symlink(binary, installed))
			}
			install(*upgradeFrom)
			storm(t, localcluster.Options{Binary: installed, Blobs: newStore()}, *firstSeed, func(s *saboteur) {
				order := s.cluster.Processes()
				if !ledgersFirst {
					slices.Reverse(order)
				}
				for _, p := range order {
					s.wait()
					install(next)
					s.restart(p, p.Stop)
					s.wait()
					// Any server may crash meanwhile, and comes back as the release that it was.
					victim := s.dice.IntN(len(order))
					if victim > slices.Index(order, p) {
						install(*upgradeFrom)
					}
					s.restart(order[victim], order[victim].Kill)
				}
				s.awaitSharing(s.cluster.Placers)
			}).judge()
		})
	}
}

func (s *saboteur) restart(p *localcluster.Process, end func()) {
	s.t.Logf("%v: restarting %s", s.now(), p.Name)
	end()
	s.start(servers{p})
	must(s.t, s.cluster.WaitReady(s.ctx))
}
