package replicasim

import (
	"bytes"
	"log"
	"log/slog"
	"reflect"
	"slices"
	"time"
	"unsafe"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/core"
)

// An Image is a copy of a running node, memory and disk, as a hypervisor makes one.
type Image struct {
	node   replica.NodeID
	resume func()
}

// TakeImage passes use an image of a node, at the first moment when it has no slow work in hand.
// It does nothing if the node stops first.
func (s *Sim) TakeImage(id replica.NodeID, use func(Image)) {
	n := s.node(id)
	if n.process == nil {
		return
	}
	saved, disk, turn := &memory{seen: map[visit]bool{}}, n.disk, n.process.snapshotTurn
	var groups []func()
	for _, g := range s.groups {
		resume, idle := g.capture(id, saved)
		if !idle {
			s.OnNode(id, s.upTo(2*time.Millisecond), func() { s.TakeImage(id, use) })
			return
		}
		groups = append(groups, resume)
	}
	saved.keep(reflect.ValueOf(disk))
	use(Image{id, func() {
		for _, restore := range slices.Concat(saved.restores, groups) {
			restore()
		}
		n.disk = disk
		s.startProcess(n, &process{snapshotTurn: turn})
	}})
}

// ResumeImage replaces a node with its image, which runs on with no boot. Its peers notice nothing.
func (s *Sim) ResumeImage(image Image) {
	s.note("resume an image", "node", image.node)
	s.node(image.node).harmed = true
	for _, g := range s.groups {
		g.lastCommitted() // which the node may be alone in knowing
	}
	image.resume()
}

func (g *Group[T]) capture(id replica.NodeID, saved *memory) (resume func(), idle bool) {
	in := g.replicas[id]
	if in == nil || in.transfers > 0 || slices.ContainsFunc(in.lanes[:], func(jobs []core.Job) bool { return len(jobs) > 0 }) {
		return nil, false
	}
	var state bytes.Buffer
	if err := in.machine.Snapshot()(&state); err != nil {
		g.sim.Failf("node %d could not snapshot its machine: %v", id, err)
	}
	for _, apart := range []reflect.Value{reflect.ValueOf(in), reflect.ValueOf(in.machine)} {
		saved.seen[visit{apart.UnsafePointer(), apart.Type()}] = true
	}
	saved.keep(reflect.ValueOf(in.replica))
	leader, doubt := in.leader, in.doubt
	return func() {
		g.forgotten[id], in.doubt = g.sent+1, doubt
		in.leader, in.lanes, in.transfers, in.machine.Machine = leader, [core.Lanes][]core.Job{}, 0, g.newMachine(id)
		if err := in.machine.Restore(bytes.NewReader(state.Bytes())); err != nil {
			g.sim.Failf("node %d could not restore its machine: %v", id, err)
		}
		g.replicas[id] = in
	}, true
}

// memory can put back, in place, all that is reachable from some pointers. Raft's state is private and holds
// method values, so it cannot be copied to anywhere else.
type memory struct {
	seen     map[visit]bool
	restores []func()
}

type visit struct {
	at   unsafe.Pointer
	kind reflect.Type
}

// fixed lists what an image leaves alone: the simulation around the node, and entries, which are many and never change.
var fixed = map[reflect.Type]bool{
	reflect.TypeFor[*Sim](): true, reflect.TypeFor[*node](): true, reflect.TypeFor[*bucket](): true,
	reflect.TypeFor[*slog.Logger](): true, reflect.TypeFor[*log.Logger](): true, reflect.TypeFor[*pb.Entry](): true,
}

func (m *memory) keep(v reflect.Value) {
	switch v.Kind() {
	case reflect.Interface:
		// An error never changes, and may be a sentinel that other simulations are reading.
		if !v.IsNil() && v.Type() != reflect.TypeFor[error]() {
			m.keep(addressable(v.Elem()))
		}
	case reflect.Pointer:
		if at := (visit{v.UnsafePointer(), v.Type()}); !v.IsNil() && !m.seen[at] && !fixed[v.Type()] {
			m.seen[at] = true
			was := addressable(v.Elem())
			m.restores = append(m.restores, func() { v.Elem().Set(was) })
			m.keep(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			m.keep(reflect.NewAt(v.Field(i).Type(), v.Field(i).Addr().UnsafePointer()).Elem())
		}
	case reflect.Slice:
		was := reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v)
		in := addressable(v)
		m.restores = append(m.restores, func() { reflect.Copy(in, was) })
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			m.keep(v.Index(i))
		}
	case reflect.Map:
		in := addressable(v)
		m.restores = append(m.restores, in.Clear)
		for key, value := range v.Seq2() {
			m.restores = append(m.restores, func() { in.SetMapIndex(key, value) })
			m.keep(addressable(value))
		}
	default:
	}
}

// addressable returns a shallow copy.
func addressable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}
