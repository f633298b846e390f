package localcluster

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/setup"
)

func TestAReservedPortIsFreeWhileOtherProgramsStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux holds back their start")
	}
	ctx, stop := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer stop()
	for range 2 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run() // Only its start matters.
			}
		})
	}
	ports := reservations{folder: t.TempDir() + "/gone"} // So many lasting claims would crowd out other tests.
	for range 300 {
		server, err := net.Listen("tcp", must.Get(ports.reserveAny()))
		if err == nil {
			err = server.Close()
		}
		if ports.release(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStoppedClusterKeepsItsPortsUntilItsFolderGoes(t *testing.T) {
	stopped, private := reservations{folder: t.TempDir()}, t.TempDir()
	defer stopped.release()
	kept := int(netip.MustParseAddrPort(must.Get(stopped.reserveAny())).Port())
	if folder, err := os.Readlink(claimPath(kept)); folder != stopped.folder { // Its guard keeps other programs off the claim.
		t.Fatalf("a running cluster's port is claimed for %q: %v", folder, err)
	}
	// Other programs may take a stopped cluster's port, so the rest has claims of its own, and opens no port.
	for _, name := range []string{"TMPDIR", "TMP"} {
		t.Setenv(name, private)
	}
	must.Get(0, claim(kept, stopped.folder))
	stopped.release()
	// triedBefore counts the ports that a new cluster tries before that one.
	triedBefore := func() int {
		others := map[int]bool{}
		must.Get(takeAny(func(port int) error {
			if port == kept {
				return nil
			}
			others[port] = true
			return os.ErrExist
		}))
		return len(others)
	}
	for range 5 {
		if tried := triedBefore(); tried != setup.MetricsOffset-1 {
			t.Fatalf("a new cluster took a stopped one's port after only %d others", tried)
		}
	}
	if must.Get(0, os.Remove(stopped.folder)); isClaimed(kept) {
		t.Error("the port of a removed cluster is still claimed")
	}
}
