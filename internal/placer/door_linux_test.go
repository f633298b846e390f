package placer

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/placer/poll"
	"capline/internal/proto/api"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// A queue is a listener whose connections have all come already.
type queue struct {
	net.Listener
	conns []net.Conn
}

func (q *queue) Accept() (conn net.Conn, _ error) {
	if len(q.conns) == 0 {
		return nil, net.ErrClosed
	}
	conn, q.conns = q.conns[0], q.conns[1:]
	for len(poll.Peek(conn, make([]byte, 1))) == 0 || poll.Waited(conn) <= staleHello {
		time.Sleep(10 * time.Millisecond)
	}
	return conn, nil
}

func TestAPlacerThatIsBehindTurnsAwayOnlyMachines(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	addr := listener.Addr().String()
	token := api.Token{Role: api.Owner, Secret: api.NewSecret(), Addrs: []string{addr}}
	token.Cluster.Envelope[0] = 9 // a valid key
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	speak := func(protocol string) func(pki.Dialer) {
		return func(dial pki.Dialer) {
			_, _ = token.Cluster.CA.Client().Via(dial).Dial(ctx, addr, pki.Placer, protocol)
		}
	}
	waiting, names := &queue{Listener: listener}, map[string]string{}
	for name, call := range map[string]func(pki.Dialer){
		"customer": func(dial pki.Dialer) { _, _ = api.WhoAmI.Call(ctx, api.NewCallerVia(token, dial), api.None{}) },
		"placer":   speak(wire.PeerProtocol),
		"machine":  speak(wire.MachineProtocol),
		"outdated": speak(wire.OutdatedProtocols[0]),
		"newcomer": func(dial pki.Dialer) { _, _ = agent.EnrollVia(ctx, dial, must.Get(agent.NewIdentity(token.Encode()))) },
	} {
		far, near := must.Get(net.Dial("tcp", addr)), must.Get(listener.Accept())
		defer func() { _ = near.Close() }()
		waiting.conns, names[far.LocalAddr().String()] = append(waiting.conns, near), name
		callers.Go(func() { call(func(context.Context, string) (net.Conn, error) { return far, nil }) })
	}

	p := &placer{config: Config{Listener: waiting}, started: time.Now()}
	p.fitness.behindUntil.Store(math.MaxInt64)
	d := newDoor(p, 100)
	var admitted []string
	for conn, err := d.Accept(); err == nil; conn, err = d.Accept() {
		admitted = append(admitted, names[conn.RemoteAddr().String()])
	}
	if slices.Sort(admitted); !slices.Equal(admitted, []string{"customer", "placer"}) {
		t.Errorf("it admitted %q", admitted)
	}
}
