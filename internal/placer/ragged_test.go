package placer_test

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

// A raggedConn cuts what it writes at random, with rounds in between. Once dying, it keeps back the last piece.
type raggedConn struct {
	*net.TCPConn
	dice  *rand.Rand
	dying bool
}

func (c *raggedConn) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; time.Sleep(time.Duration(c.dice.IntN(3)) * 2 * time.Millisecond) {
		n := 1 + c.dice.IntN(len(rest))
		if c.dying && n == len(rest) {
			break
		}
		if _, err := c.TCPConn.Write(rest[:n]); err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(p), nil
}

func TestRecordsCutAnywhereAreAnsweredAndRudeEndsLeaveNothingBehind(t *testing.T) {
	const machines, lanes, visits, tries = 8, 40, 5, 20
	c := edgetest.Start(t)
	p := c.AddPlacer()
	startFleet(c, machines)
	job := c.Upload(2000, 100, nil)
	c.Ledger.Open(job)
	ping := wire.KindPing.Append(nil)
	// On a busy host the door turns machines away, and they try again. It must have counted each handshake that failed.
	var unshaken atomic.Int64
	errHandshake := errors.New("the handshake failed")
	visit := func(dice *rand.Rand) error {
		raw := &raggedConn{TCPConn: must.Get(net.Dial("tcp", p.Address)).(*net.TCPConn), dice: dice}
		defer func() { _ = raw.Close() }()
		conn, err := c.Token().Cluster.CA.Client().Handshake(t.Context(), raw, pki.Placer, wire.MachineProtocol)
		if err != nil {
			unshaken.Add(1)
			return errors.Join(errHandshake, err)
		}
		pings := 1 + dice.IntN(50)
		stream := append(hello(ident.Machine(1000+dice.IntN(1000))), slices.Repeat(ping, pings)...)
		for record := range slices.Chunk(stream, 7+dice.IntN(100)) {
			if _, err := conn.Write(record); err != nil {
				return err
			}
		}
		for frames := wire.NewReader(conn, 1<<10, 1<<20); pings >= 0; { // the hello is answered too
			batch, err := frames.Next()
			if err != nil {
				return err
			}
			for kind := range batch.All() {
				if kind == wire.KindNotice {
					pings--
				}
			}
		}
		raw.dying = true
		_, _ = conn.Write(ping)
		return raw.SetLinger(-dice.IntN(2)) // zero resets the connection
	}
	var visitors sync.WaitGroup
	for seed := range uint64(lanes) {
		visitors.Go(func() {
			dice := rand.New(rand.NewPCG(seed, 0))
			for range visits {
				err := visit(dice)
				for try := 1; try < tries && errors.Is(err, errHandshake); try++ {
					err = visit(dice)
				}
				if err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
	visitors.Wait()
	c.Await("the door accounts for the failed handshakes", func() bool { return p.Metric("turned_away_total") >= float64(unshaken.Load()) })
	job.AwaitResults(builtIn)
	c.Await("only the fleet is left", func() bool { return p.Metric("machines") == machines })
}
