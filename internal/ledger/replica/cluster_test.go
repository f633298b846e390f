package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc64"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
)

// patience only ends a test that hangs.
const patience = 60 * time.Second

// tally counts commands and chains a checksum over their first bytes. Its
// snapshots end in ballast.
type tally struct {
	state   tallyState
	ballast int64
}

type tallyState struct{ Count, Sum uint64 }

var crcTable = crc64.MakeTable(crc64.ISO)

func (m *tally) Apply(command []byte, _ bool) tallyState {
	m.state = tallyState{m.state.Count + 1, crc64.Update(m.state.Sum, crcTable, command[:min(len(command), 16)])}
	return m.state
}

func (m *tally) Snapshot() func(io.Writer) error {
	state := m.state
	return func(w io.Writer) error {
		err := binary.Write(w, binary.LittleEndian, state)
		block := make([]byte, 64<<10)
		for left := m.ballast; left > 0 && err == nil; left -= int64(len(block)) {
			_, err = w.Write(block)
		}
		return err
	}
}

func (m *tally) Restore(r io.Reader) error { return binary.Read(r, binary.LittleEndian, &m.state) }

// cluster is a set of hosts on loopback sockets and real folders.
type cluster struct {
	t       testing.TB
	groups  int
	ballast int64
	tune    func(*Host)
	secure  func(conn net.Conn, server bool) net.Conn
	nodes   []*node // node n is at n-1
	seeds   []Member
	marks   Marks

	mu sync.Mutex
	// confirmed maps each confirmed command's count to its sum, for group 0.
	confirmed map[uint64]uint64
}

type node struct {
	Member
	dir  string
	boot atomic.Pointer[boot]
}

type boot struct {
	host     *Host
	groups   []*Group[tallyState]
	machines []*tally
}

func smallLog(h *Host) {
	h.limits.Segment, h.limits.Cache, h.limits.MinLog, h.limits.KeepLog = 32<<10, 16<<10, 128<<10, false
}

// newCluster creates groups on the first voters of its nodes, and starts none.
func newCluster(t testing.TB, nodes, voters, groups int) *cluster {
	c := &cluster{t: t, groups: groups, tune: smallLog, confirmed: map[uint64]uint64{}}
	store, err := blob.Open(t.TempDir())
	c.must(err)
	c.marks = Marks{Store: store, Name: "test"}
	c.secure = func(conn net.Conn, _ bool) net.Conn { return conn }
	for i := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		n := &node{Member: Member{Node: NodeID(i + 1), Addr: listener.Addr().String()}, dir: t.TempDir()}
		c.nodes, c.seeds = append(c.nodes, n), append(c.seeds, n.Member)
		go c.accept(n, listener)
		t.Cleanup(func() {
			_ = listener.Close()
			c.kill(n)
		})
	}
	for _, n := range c.nodes[:voters] {
		for group := range groups {
			c.must(Create(n.dir, GroupID(group), c.seeds[:voters], nil))
		}
	}
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) accept(n *node, listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		if b := n.boot.Load(); b != nil {
			go b.host.ServeConn(c.secure(conn, true))
		} else {
			_ = conn.Close()
		}
	}
}

func (c *cluster) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return c.secure(conn, false), nil
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		host, err := NewHost(Config{Node: n.Node, Dir: n.dir, Dial: c.dial, Marks: c.marks})
		c.must(err)
		c.tune(host)
		b := &boot{host: host}
		for id := range c.groups {
			machine := &tally{ballast: c.ballast}
			g, err := Open(host, GroupID(id), machine, c.seeds)
			c.must(err)
			b.groups, b.machines = append(b.groups, g), append(b.machines, machine)
		}
		n.boot.Store(b)
	}
}

// kill ends nodes with no handover.
func (c *cluster) kill(nodes ...*node) {
	for _, n := range nodes {
		if b := n.boot.Swap(nil); b != nil {
			b.host.cancel()
			c.must(b.host.Close())
		}
	}
}

func (n *node) group(id int) *Group[tallyState] { return n.boot.Load().groups[id] }

func (n *node) state() (state tallyState) {
	b := n.boot.Load()
	b.groups[0].Inspect(func() { state = b.machines[0].state })
	return state
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range c.nodes {
				if b := n.boot.Load(); b != nil {
					c.t.Logf("%+v", b.groups[0].Status())
				}
			}
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) findLeader(group int) (*node, *Group[tallyState]) {
	for _, n := range c.nodes {
		if b := n.boot.Load(); b != nil && b.groups[group].IsLeader() {
			return n, b.groups[group]
		}
	}
	return nil, nil
}

func (c *cluster) leader() (leader *node) {
	c.t.Helper()
	c.await("group 0 has a leader", func() bool {
		leader, _ = c.findLeader(0)
		return leader != nil
	})
	return leader
}

func (c *cluster) follower() *node {
	leader := c.leader()
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n != leader && n.boot.Load() != nil })]
}

func (c *cluster) awaitCleared(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		for id := range c.groups {
			c.await("a replica is cleared", func() bool { return n.group(id).Status().Cleared })
		}
	}
}

var commandNumber atomic.Uint64

// propose sends group 0's leader a unique command, and records what is confirmed.
func (c *cluster) propose() error {
	_, g := c.findLeader(0)
	if g == nil {
		return &NotLeaderError{}
	}
	command := make([]byte, 1000)
	binary.LittleEndian.PutUint64(command, commandNumber.Add(1))
	result := make(chan error)
	g.Propose(command, func(a Applied[tallyState], err error) {
		if a.Valid() != (err == nil) {
			c.t.Errorf("an outcome with error %v has Valid %v", err, a.Valid())
		}
		if err == nil {
			c.confirm(a.Outcome())
		}
		go func() { result <- err }()
	})
	return <-result
}

func (c *cluster) confirm(state tallyState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, taken := c.confirmed[state.Count]; taken {
		c.t.Errorf("two commands were confirmed as number %d", state.Count)
	}
	c.confirmed[state.Count] = state.Sum
}

func (c *cluster) confirmations() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.confirmed)
}

// load proposes from several goroutines until stop, which counts unknown outcomes.
func (c *cluster) load() (stop func() (unknown int64)) {
	var stopped atomic.Bool
	var unknown atomic.Int64
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for !stopped.Load() {
				if err := c.propose(); errors.Is(err, ErrOutcomeUnknown) {
					unknown.Add(1)
				} else if err != nil {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	stop = func() int64 {
		stopped.Store(true)
		clients.Wait()
		return unknown.Load()
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

func (c *cluster) awaitProgress(commands int) {
	c.t.Helper()
	goal := c.confirmations() + commands
	c.await("more commands are confirmed", func() bool { return c.confirmations() >= goal })
}

// agree checks that nodes reach the state after the last confirmed command.
func (c *cluster) agree(nodes ...*node) {
	c.t.Helper()
	c.await("a last command is confirmed", func() bool { return c.propose() == nil })
	var want tallyState
	for count, sum := range c.confirmed {
		if count > want.Count {
			want = tallyState{count, sum}
		}
	}
	for _, n := range nodes {
		c.await("the replicas agree", func() bool { return n.state() == want })
	}
}
