package placer_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// With 40 files a placer keeps 10, and takes 30 connections, of which 28 may be machines.
const fewFiles, fewConnections, fewMachines = 40, 30, 28

func TestAFullPlacerSendsMachinesOnAndStillServesCustomers(t *testing.T) {
	c := edgetest.Start(t)
	c.OpenFiles = fewFiles
	small := c.AddPlacer()
	c.OpenFiles = 0
	large := c.AddPlacer()
	var first []*edgetest.Machine
	for m := range ident.Machine(fewMachines) {
		first = append(first, c.AddMachine(m+1, agent.Config{Placers: []string{small.Address}}))
	}
	c.Await("the small placer is full", func() bool { return small.Metric("machines_waiting") == fewMachines })
	for m := range ident.Machine(60) {
		c.AddMachine(100+m, agent.Config{})
	}
	c.Await("the rest are at the other", func() bool { return large.Metric("machines_waiting") == 60 })
	if held, refused := small.Metric("machines"), small.Metric("turned_away_total"); held != fewMachines || refused == 0 {
		t.Fatalf("the full placer holds %v machines, and turned away %v", held, refused)
	}

	client := c.Token().Cluster.CA.Client()
	reply, err := client.HTTP(pki.Placer).Post("https://"+small.Address+api.CallPath, "", strings.NewReader("sealed"))
	if err != nil || reply.StatusCode != http.StatusOK {
		t.Fatalf("a call through the full placer gave %v, %v", reply, err)
	}
	_ = reply.Body.Close()
	job := c.Upload(1000, 100, nil)
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)

	first[0].Stop()
	c.Await("a place that is freed can be taken", func() bool {
		conn, err := client.Dial(t.Context(), small.Address, pki.Placer, wire.MachineProtocol)
		return err == nil && conn.Close() == nil
	})
}

func TestConnectionsThatSayNothingCannotTakeThePlacersOwnFiles(t *testing.T) {
	c := edgetest.Start(t)
	c.OpenFiles = fewFiles
	p := c.AddPlacer()
	var conns []net.Conn
	ended := make(chan error, fewConnections+1)
	for range fewConnections + 1 {
		conn := must.Get(net.Dial("tcp", p.Address))
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second)) // before the placer would give up on a handshake
		go func() {
			_, err := conn.Read(make([]byte, 1))
			ended <- err
		}()
		conns = append(conns, conn)
	}
	if err := <-ended; !errors.Is(err, io.EOF) {
		t.Fatalf("with one connection past the limit, the first to end got %v", err)
	}
	for _, conn := range conns {
		_ = conn.Close()
	}
	startFleet(c, fewMachines)
	c.Await("their places are free again", func() bool { return p.Metric("machines") == fewMachines })
}

func TestConnectionsThatSayNothingKeepNobodyOut(t *testing.T) {
	c := edgetest.Start(t)
	c.OpenFiles = fewFiles
	p := c.AddPlacer()
	client := c.Token().Cluster.CA.Client()
	var newest net.Conn
	for range fewConnections {
		conn := must.Get(net.Dial("tcp", p.Address))
		defer func() { _ = conn.Close() }()
		newest = conn
	}
	c.Await("a customer gets in", func() bool {
		conn, err := client.Dial(t.Context(), p.Address, pki.Placer, "http/1.1")
		return err == nil && conn.Close() == nil
	})
	if _, err := client.Handshake(t.Context(), newest, pki.Placer, "http/1.1"); err != nil {
		t.Errorf("that was only once every silent connection had been closed: %v", err)
	}
}

// A deafConn never gets the answer to what it sends.
type deafConn struct {
	net.Conn
	answered chan<- struct{}
	until    <-chan struct{}
}

func (c deafConn) Read(p []byte) (int, error) {
	_, _ = c.Conn.Read(p)
	c.answered <- struct{}{}
	<-c.until
	return 0, io.EOF
}

func TestHandshakesThatAreLeftHalfDoneHoldUpNoOther(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	const stalled = 32
	answered, client := make(chan struct{}, stalled), c.Token().Cluster.CA.Client()
	for range stalled {
		conn := deafConn{must.Get(net.Dial("tcp", p.Address)), answered, t.Context().Done()}
		defer func() { _ = conn.Close() }()
		go func() { _, _ = client.Handshake(t.Context(), conn, pki.Placer, wire.MachineProtocol) }()
		<-answered
	}
	if refused := p.Metric("turned_away_total"); refused > 0 {
		t.Errorf("%v handshakes found no turn", refused)
	}
}
