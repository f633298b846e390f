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
	stopped, kept := reservations{folder: t.TempDir()}, map[string]bool{}
	for range 20 {
		kept[must.Get(stopped.reserveAny())] = true
	}
	stopped.release()
	other := reservations{folder: t.TempDir() + "/gone"}
	for range 500 {
		addr := must.Get(other.reserveAny())
		if other.release(); kept[addr] {
			t.Fatalf("a new cluster took %s from a stopped one", addr)
		}
	}
	if err := os.Remove(stopped.folder); err != nil {
		t.Fatal(err)
	}
	for addr := range kept { // Other tests may claim some at once.
		if !isClaimed(int(netip.MustParseAddrPort(addr).Port())) {
			return
		}
	}
	t.Error("the ports of a removed cluster are still claimed")
}
