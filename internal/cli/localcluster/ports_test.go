package localcluster

import (
	"context"
	"net"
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
	var ports reservations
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
