package agent_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// meddle starts an impostor that passes everything to a real placer, and lets change rewrite what comes back.
func meddle(c *edgetest.Cluster, real string, change func(kind wire.Kind, frame []byte) []byte) string {
	return c.AddImpostor(func(machine *tls.Conn) {
		defer func() { _ = machine.Close() }()
		placer, err := c.TryDial(real)
		if errors.Is(err, context.Canceled) { // the test is over
			return
		} else if err != nil {
			panic(err)
		}
		go func() {
			_, _ = io.Copy(placer, machine)
			_ = placer.Close()
		}()
		for frames := wire.NewReader(placer, 1024, wire.MaxReplyFrame); ; {
			batch, err := frames.Next()
			if err != nil {
				return
			}
			for kind, body := range batch.All() {
				size := len(kind.Append(nil)) + len(body)
				_, _ = machine.Write(change(kind, batch[:size]))
				batch = batch[size:]
			}
		}
	})
}

// fleetOn starts machines one after another, until one has picked the bad placer first.
func fleetOn(c *edgetest.Cluster, bad string, good *edgetest.Placer) {
	machineOn(c, bad, good, agent.Config{})
}

func machineOn(c *edgetest.Cluster, bad string, good *edgetest.Placer, config agent.Config) {
	config.Placers = []string{bad, good.Address}
	for machine := ident.Machine(1); ; machine++ {
		var first string
		m := c.AddMachine(machine, config)
		c.Await("it has connected", func() bool {
			first = m.Stats().Placer
			return first != ""
		})
		if first == bad {
			return
		}
		// Until the placer has noticed, the machine's bid could be dealt to, and this ledger deals no task twice.
		m.Stop()
		c.Await("its bid is withdrawn", func() bool { return good.Metric("machines") == 0 })
	}
}

func TestAMachineLeavesAPlacerThatMisbehaves(t *testing.T) {
	// Each gets the frames that the real placer sends once the job is open.
	for name, change := range map[string]func(wire.Kind, []byte) []byte{
		"falls silent": func(wire.Kind, []byte) []byte { return nil },
		"damages records": func(kind wire.Kind, frame []byte) []byte {
			if kind == wire.KindPiece {
				frame[len(frame)-30]++
			}
			return frame
		},
		"claims that records are missing": func(kind wire.Kind, frame []byte) []byte {
			var piece wire.Piece
			if kind == wire.KindPiece && piece.Decode(frame[5:]) == nil {
				return (&wire.Piece{Shard: piece.Shard, Job: piece.Job, Item: piece.Item}).Append(nil)
			}
			return frame
		},
		"forges replies": func(kind wire.Kind, frame []byte) []byte {
			if kind == wire.KindAnswer {
				frame[len(frame)-1]++
			}
			return frame
		},
		"repeats itself": func(_ wire.Kind, frame []byte) []byte { return slices.Concat(frame, frame) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := edgetest.Start(t)
			real := c.AddPlacer()
			var open atomic.Bool
			fleetOn(c, meddle(c, real.Address, func(kind wire.Kind, frame []byte) []byte {
				if open.Load() {
					return change(kind, frame)
				}
				return frame
			}), real)
			job := c.Upload(20, 100, nil)
			open.Store(true)
			c.Ledger.Open(job)
			job.AwaitResults(builtIn) // and so no task was failed, disowned or drawn in another's place
		})
	}
}

func TestAMachineLeavesAPlacerThatIsCutOff(t *testing.T) {
	t.Parallel()
	c, nobody := edgetest.Start(t), edgetest.Listen()
	defer func() { _ = nobody.Close() }()
	fleetOn(c, c.AddPlacer(nobody.Addr().String()).Address, c.AddPlacer())
	job := c.Upload(20, 100, nil)
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
}

func TestAFleetOutlivesItsPlacerAndLosesNoTask(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	doomed := c.AddPlacer()
	c.AddPlacer()
	job := c.Upload(6000, 100, nil)
	for machine := range ident.Machine(60) {
		c.AddMachine(machine+1, agent.Config{})
	}
	c.Ledger.Open(job)
	c.Await("the doomed placer is busy", func() bool { return doomed.Metric("grants_total") > 100 })
	doomed.Stop()
	job.AwaitResults(builtIn)
}

func TestCopiesThroughAnotherPlacerDrawNothingMore(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	home, other := c.AddPlacer(), c.AddPlacer()
	c.Await("the other placer is linked", func() bool { return other.Metric("ledgers_linked") == 2 })
	job, copies := c.Upload(40, 100, nil), make(chan wire.Request, 1000)
	var keys atomic.Int32
	m := c.AddMachine(1, agent.Config{Placers: []string{home.Address}, Hooks: agent.Hooks{
		Granted: func(_ time.Time, _ ident.Job, grants []exchange.Grant) { keys.Add(int32(len(grants))) },
		Sent: func(_ string, request wire.Request) {
			copies <- request
		},
	}})
	c.Ledger.Open(job)
	for job.Reported(exchange.NoFailure) < 40 {
		select {
		case request := <-copies:
			if err := m.SendVia(t.Context(), other.Address, request); err != nil {
				t.Fatal(err)
			}
		case <-time.After(time.Millisecond):
		}
	}
	job.AwaitResults(builtIn)
	if keys.Load() < 40 {
		t.Errorf("the hook saw %d keys of 40", keys.Load())
	}
}
