package wire

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// The frames that a machine sends.
const (
	KindHello Kind = iota + 1
	KindRequest
	// KindIdle has no body. The machine has an idle core, and waits to be woken.
	KindIdle
	KindWantModule
	// KindPing has no body. A placer answers it with KindPong.
	KindPing
	KindFetch
	KindCredit
	// KindElsewhere has no body. The machine has another connection, so the end of this one is no news to any shard.
	KindElsewhere
)

// The frames that a placer sends to a machine.
const (
	KindNotice Kind = iota + 16
	KindAnswer
	KindPiece
	KindWake
	// KindPong has no body.
	KindPong
	// KindUpgrade has no body. A worker of any release that gets it tells its volunteer to upgrade.
	KindUpgrade
)

// Limits on frames.
const (
	// MaxRequestFrame bounds what a placer reads from a machine, and a ledger node from a placer.
	MaxRequestFrame = exchange.MaxRequest + 1024
	// MaxReplyFrame bounds what travels the other way: all that a machine may hold, in full combines.
	MaxReplyFrame = exchange.MaxHeld*exchange.MaxFanIn*(exchange.MaxSealedResult+64) + 64<<10
	// MaxInput bounds a record or a module.
	MaxInput = spec.MaxGroupBytes + 1<<20
)

// A Hello opens a machine's connection. The placer trusts it once the ledger has answered a request under these numbers.
type Hello struct {
	Machine    ident.Machine
	Enrollment ident.Enrollment
}

// Append implements Message.
func (h *Hello) Append(dst []byte) []byte {
	dst, start := begin(dst, KindHello)
	return finish(codec.AppendUint(codec.AppendUint(dst, h.Machine), h.Enrollment), start)
}

// Decode reads a frame's body.
func (h *Hello) Decode(body []byte) error {
	r := codec.NewReader(body)
	h.Machine, h.Enrollment = readMachine(&r)
	return r.Done()
}

// A Notice answers a Hello, and comes again whenever the placer loses or regains the ledgers.
type Notice struct {
	// Serving is false while the placer is cut off. Its machines should then try other placers.
	Serving bool
	// Shards is the highest shard number that the placer has heard of.
	Shards ident.Shard
}

// Append implements Message.
func (n *Notice) Append(dst []byte) []byte {
	dst, start := begin(dst, KindNotice)
	return finish(codec.AppendUint(codec.AppendBool(dst, n.Serving), n.Shards), start)
}

// Decode reads a frame's body.
func (n *Notice) Decode(body []byte) error {
	r := codec.NewReader(body)
	n.Serving, n.Shards = r.Bool(), readShard(&r)
	return r.Done()
}

// A Request is a sealed exchange.Request, or with Shard 0 a sealed heartbeat.
// A connection may have one open for each shard. A second is a breach of the protocol, and closes it.
type Request struct {
	Shard ident.Shard
	// Asks is set if the machine wants work, and Idle if a core waits for it. Such a machine is parked if it gets none.
	Asks, Idle bool
	// Called marks the ask that a Wake with Called brought about.
	Called bool
	// Bounceable marks an ask with no reports that has never been sent before, which a placer may turn back by itself.
	Bounceable bool
	Sealed     []byte
}

// Append implements Message.
func (q *Request) Append(dst []byte) []byte {
	dst, start := begin(dst, KindRequest)
	dst = codec.AppendBool(codec.AppendBool(codec.AppendUint(dst, q.Shard), q.Asks), q.Idle)
	dst = codec.AppendBool(codec.AppendBool(dst, q.Called), q.Bounceable)
	return finish(append(dst, q.Sealed...), start)
}

// Decode reads a frame's body.
func (q *Request) Decode(body []byte) error {
	r := codec.NewReader(body)
	*q = Request{Shard: readShard(&r), Asks: r.Bool(), Idle: r.Bool(), Called: r.Bool(), Bounceable: r.Bool(), Sealed: r.Rest()}
	return r.Done()
}

// An Answer closes the open request at a shard. The records of the groups that it grants follow as Pieces.
type Answer struct {
	Shard  ident.Shard
	Status Status
	// Next is a shard to ask at once, for a machine that asked and got nothing.
	Next ident.Shard
	// Again is the Verdict's. No records follow, and the machine sends a Fetch for those that it lacks.
	Again  bool
	Sealed []byte
}

// Append implements Message.
func (a *Answer) Append(dst []byte) []byte {
	dst, start := begin(dst, KindAnswer)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, a.Shard), a.Status), a.Next)
	return finish(append(codec.AppendBool(dst, a.Again), a.Sealed...), start)
}

// Decode reads a frame's body.
func (a *Answer) Decode(body []byte) error {
	r := codec.NewReader(body)
	a.Shard, a.Status, a.Next, a.Again, a.Sealed = readShard(&r), readStatus(&r), readShard(&r), r.Bool(), r.Rest()
	return r.Done()
}

// A Wake tells a machine that it is its turn to ask a shard.
type Wake struct {
	Shard ident.Shard
	// Called means that the shard has chosen the machine's owner for a task, so the machine asks even if it is busy.
	Called bool
}

// Append implements Message.
func (w *Wake) Append(dst []byte) []byte {
	dst, start := begin(dst, KindWake)
	return finish(codec.AppendBool(codec.AppendUint(dst, w.Shard), w.Called), start)
}

// Decode reads a frame's body.
func (w *Wake) Decode(body []byte) error {
	r := codec.NewReader(body)
	w.Shard, w.Called = readShard(&r), r.Bool()
	return r.Done()
}
