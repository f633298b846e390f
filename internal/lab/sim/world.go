package sim

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/migrate/shard"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	// maxHaste is the most by which the shards' clocks run ahead of the network's.
	// It brings time-outs of minutes within a short run. No promise may depend on a clock, so any rate is fair.
	maxHaste = 8
	// patience is about how long a client waits before it repeats itself.
	patience = 800 * time.Millisecond
	// The directory is founded with one operator and one customer.
	theOperator, theCustomer = 1, 1
)

// A world is one run.
type world struct {
	*replicasim.Sim
	log *slog.Logger

	nodes     []replica.NodeID
	replicas  int
	vault     *custody.Vault
	signer    *attest.Signer
	directory cluster[[]directory.Outcome, *control]
	shards    []*shardGroup
	archives  map[string][]byte

	machines  []*machine
	customers []*customer
	operator  operator
	witness   witness

	// loss is the share of clients' messages that are lost, and as many again are held up.
	loss  float64
	haste time.Duration
	// calls counts the calls that await an answer.
	calls int
	// calm ends the mischief, closing the users' activity, and stopped the ledgers' own entries.
	calm, closing, stopped bool
}

// A cluster is a replicated group, and the stand-in that runs beside it in each node's latest boot.
type cluster[T, Server any] struct {
	*replicasim.Group[T]
	servers map[replica.NodeID]Server
}

type shardGroup struct {
	cluster[[]shard.Outcome, *gate]
	id ident.Shard
	// bulletin is the last that any leader announced.
	bulletin shard.Bulletin
	// deafUntil keeps the shard from reaching the directory.
	deafUntil time.Duration
}

func newWorld(seed uint64, log *slog.Logger) *world {
	shape := rand.New(rand.NewPCG(seed, 1))
	w := &world{log: log, replicas: []int{3, 3, 5}[shape.IntN(3)], archives: map[string][]byte{}}
	// With a spare node, the groups change their members too.
	for node := range w.replicas + shape.IntN(4)/3 {
		w.nodes = append(w.nodes, replica.NodeID(node+1))
	}
	w.Sim = replicasim.New(replicasim.Options{Seed: seed, Nodes: len(w.nodes), Logger: log})
	w.vault = custody.NewVault(custody.Secret(w.hash()), w.hash())
	w.signer = attest.NewSigner(w.vault.AttestSeed())
	w.loss, w.haste = w.Rand.Float64()*w.Rand.Float64()/4, 1<<w.Rand.IntN(4)
	w.witness.world = w
	return w
}

func (w *world) found() {
	members, shards := w.nodes[:w.replicas], 2+w.Rand.IntN(2)
	w.note("found", "nodes", len(w.nodes), "replicas", w.replicas, "shards", shards, "haste", int(w.haste), "loss", w.loss)
	var addrs []string
	for _, node := range members {
		addrs = append(addrs, replicasim.Member(node).Addr+":1")
	}
	placement := must.Get(layout.New(addrs, w.replicas))
	placement.Groups = placement.Groups[:1+shards]
	w.directory.servers = map[replica.NodeID]*control{}
	w.directory.Group = replicasim.AddGroup(w.Sim, 0, members, func(node replica.NodeID) replica.Machine[[]directory.Outcome] {
		state := directory.Found(placement, ident.Hash{1}, ident.Hash{2})
		w.directory.servers[node] = &control{world: w, node: node, state: state}
		return state
	})
	for _, group := range placement.Groups[1:] {
		s := &shardGroup{id: group.ID}
		s.servers = map[replica.NodeID]*gate{}
		s.Group = replicasim.AddGroup(w.Sim, replica.GroupID(s.id), members, func(node replica.NodeID) replica.Machine[[]shard.Outcome] {
			s.servers[node] = newGate(w, s, node)
			return s.servers[node].state
		})
		w.shards = append(w.shards, s)
	}
}

// reach sends a message to a node that believes that it leads the group, which a deposed one may.
func (c *cluster[T, Server]) reach(w *world, deliver func(Server)) {
	first := w.Rand.IntN(len(w.nodes))
	for i := range w.nodes {
		if node := w.nodes[(first+i)%len(w.nodes)]; c.IsLeader(node) {
			w.travel(func() { w.OnNode(node, 0, func() { deliver(c.servers[node]) }) })
			return
		}
	}
}

// travel carries a message between a client and a node.
func (w *world) travel(arrive func()) {
	switch {
	case w.chance(w.loss):
	case w.chance(w.loss):
		w.After(w.upTo(w.upTo(8*time.Second)), arrive)
	default:
		w.After(w.upTo(4*time.Millisecond), arrive)
	}
}

// An answer sends the caller a reply, in the form of what the caller does with it.
type answer func(then func())

// call repeats an attempt until one is answered. Earlier attempts stay under way, and may take effect later.
func (w *world) call(attempt func(answer)) {
	w.calls++
	answered := false
	reply := func(then func()) {
		w.travel(func() {
			if !answered {
				answered = true
				w.calls--
				then()
			}
		})
	}
	var try func()
	try = func() {
		if !answered {
			attempt(reply)
			w.After(w.between(patience/2, patience), try)
		}
	}
	try()
}

// compareReplicas shows that replicas which came by snapshot, by replay and by applying live all hold the same state.
func (w *world) compareReplicas() {
	compare(w, w.directory.Group)
	for _, s := range w.shards {
		compare(w, s.Group)
	}
}

func compare[T any](w *world, group *replicasim.Group[T]) {
	leader := group.Status(group.Leader())
	want := capture(group.Machine(leader.Node).Snapshot())
	for _, member := range leader.Members {
		if !bytes.Equal(capture(group.Machine(member.Node).Snapshot()), want) {
			w.Failf("replicas: nodes %d and %d applied the same commands of group %d, and their states differ", leader.Node, member.Node, leader.Group)
		}
	}
}

func capture(write func(io.Writer) error) []byte {
	var buffer bytes.Buffer
	check(write(&buffer))
	return buffer.Bytes()
}

func (w *world) note(what string, args ...any) { w.log.Info(what, append(args, "at", w.Now())...) }

func (w *world) chance(p float64) bool { return w.Rand.Float64() < p }

func (w *world) upTo(limit time.Duration) time.Duration { return w.between(0, limit) }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

func (w *world) hash() (hash ident.Hash) {
	for at := 0; at < len(hash); at += 8 {
		binary.BigEndian.PutUint64(hash[at:], w.Rand.Uint64())
	}
	return hash
}

func pick[T any](w *world, from []T) T { return from[w.Rand.IntN(len(from))] }

// check and must fail the run, by a panic that Run reports, on an error that no fault excuses.
func check(err error) {
	if err != nil {
		panic(err)
	}
}
