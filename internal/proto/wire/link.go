package wire

import (
	"time"

	"capline/internal/base/codec"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// The frames of a link. A placer sends Forwards and KindPing, and a ledger node sends the rest.
const (
	KindForward Kind = iota + 32
	KindVerdict
	KindBulletin
	KindPulse
)

// Limits and timing of a link.
const (
	// LinkBuffer is a good size for a link's Reader.
	LinkBuffer = 64 << 10
	// PulseEvery is how often a ledger node sends a Pulse, and a placer a KindPing that needs no answer.
	PulseEvery = 250 * time.Millisecond
	// MaxCalled is the most enrollments that one bulletin carries. Append drops the rest.
	MaxCalled = 4096
	// MaxShard is the highest shard number.
	MaxShard = 1023

	maxLedgers = 1024
	maxAddress = 300
)

// A Forward is a machine's sealed request on its way to a shard's leader, or with Shard 0 a heartbeat
// on its way to the directory's. The node answers each with one Verdict, in any order, unless the link closes.
// A placer may send the same one again, to any node.
type Forward struct {
	ID    uint64
	Shard ident.Shard
	// Machine and Enrollment are claims, which opening the request proves.
	Machine    ident.Machine
	Enrollment ident.Enrollment
	// NoDraw means that it is not this machine's turn: its Want counts as zero.
	NoDraw bool
	// Address is the machine's IP address as text, sent with heartbeats only.
	Address []byte
	Sealed  []byte
}

// Append implements Message.
func (f *Forward) Append(dst []byte) []byte {
	dst, start := begin(dst, KindForward)
	dst = codec.AppendUint(codec.AppendUint(dst, f.ID), f.Shard)
	dst = codec.AppendUint(codec.AppendUint(dst, f.Machine), f.Enrollment)
	dst = codec.AppendBytes(codec.AppendBool(dst, f.NoDraw), f.Address)
	return finish(append(dst, f.Sealed...), start)
}

// Decode reads a frame's body.
func (f *Forward) Decode(body []byte) error {
	r := codec.NewReader(body)
	f.ID, f.Shard = codec.Uint[uint64](&r), readShard(&r)
	f.Machine, f.Enrollment = readMachine(&r)
	f.NoDraw, f.Address, f.Sealed = r.Bool(), r.Bytes(maxAddress), r.Rest()
	return r.Done()
}

// A Status says what became of a request.
type Status uint8

// The statuses.
const (
	// Answered requests come back with a sealed reply.
	Answered Status = iota
	// Retry means that this node does not lead, is overloaded, or cannot tell whether the request committed.
	// The placer sends it again, and the machine never sees this status.
	Retry
	// Refused requests did not open or decode. The machine checks its enrollment, which a restore may have ended.
	Refused
	// Bounced asks were turned back by the placer, so their number is unspent. A ledger never sends this status.
	Bounced
	statuses
)

// A Verdict answers a Forward. The fields after Status are sent only with Answered.
type Verdict struct {
	ID     uint64
	Status Status
	Dry    shard.Dry
	Rest   time.Duration
	// Grants counts the tasks in the reply, combines too. Again, Job, Manifest and Groups are sent only if there are any.
	Grants uint8
	// Again tells that the hand was sent before, and so that its input may have failed. It travels in place of Rest.
	Again    bool
	Job      ident.Job
	Manifest ident.Hash
	// Groups are those whose records the placer attaches.
	Groups []uint32
	Sealed []byte
}

// Append implements Message.
func (v *Verdict) Append(dst []byte) []byte {
	dst, start := begin(dst, KindVerdict)
	dst = codec.AppendUint(codec.AppendUint(dst, v.ID), v.Status)
	if v.Status != Answered {
		return finish(dst, start)
	}
	if dst = codec.AppendUint(dst, v.Dry); v.Grants > 0 {
		dst = codec.AppendUint(codec.AppendBool(dst, v.Again), v.Grants)
		dst = codec.AppendList(append(append(dst, v.Job[:]...), v.Manifest[:]...), v.Groups)
	} else {
		dst = codec.AppendUint(codec.AppendUint(dst, uint32(min(max(v.Rest, 0), 24*time.Hour).Milliseconds())), v.Grants)
	}
	return finish(append(dst, v.Sealed...), start)
}

// Decode reads a frame's body. It reuses v's list of groups.
func (v *Verdict) Decode(body []byte) error {
	r := codec.NewReader(body)
	*v = Verdict{ID: codec.Uint[uint64](&r), Status: readStatus(&r), Groups: v.Groups[:0]}
	if v.Status != Answered {
		return r.Done()
	}
	v.Dry, v.Rest = readAtMost(&r, shard.Resting), time.Duration(codec.Uint[uint32](&r))*time.Millisecond
	if v.Grants = codec.Uint[uint8](&r); v.Grants > 0 {
		v.Again, v.Rest = v.Rest != 0, 0
		r.Fill(v.Job[:])
		r.Fill(v.Manifest[:])
		v.Groups = codec.List(&r, v.Groups, exchange.MaxHand)
	}
	v.Sealed = r.Rest()
	return r.Done()
}

// A Bulletin is a node's word on one shard, or with Shard 0 on the directory. A node sends one for each group
// that it leads when a link opens and whenever the offer changes, and one without Leading when it steps down.
// A placer follows the claim with the highest Term, and sends it everything that is still unanswered.
type Bulletin struct {
	Shard   ident.Shard
	Term    uint64
	Leading bool
	// Offer should have no Cards while the shard deals nothing, as when the blob store is down.
	Offer shard.Bulletin
}

// Append implements Message.
func (b *Bulletin) Append(dst []byte) []byte {
	dst, start := begin(dst, KindBulletin)
	dst = codec.AppendBool(codec.AppendUint(codec.AppendUint(dst, b.Shard), b.Term), b.Leading)
	dst = codec.AppendUint(codec.AppendUint(dst, b.Offer.Cards), b.Offer.Epoch)
	dst = codec.AppendUint(dst, uint64(b.Offer.Weight*weightUnits))
	return finish(codec.AppendList(dst, b.Offer.Called[:min(len(b.Offer.Called), MaxCalled)]), start)
}

// weightUnits makes weights whole numbers on the wire, which rules out NaN and negatives.
const weightUnits = 1 << 20

// Decode reads a frame's body.
func (b *Bulletin) Decode(body []byte) error {
	r := codec.NewReader(body)
	*b = Bulletin{Shard: readShard(&r), Term: codec.Uint[uint64](&r), Leading: r.Bool()}
	b.Offer.Cards, b.Offer.Epoch = codec.Uint[uint64](&r), codec.Uint[uint64](&r)
	b.Offer.Weight = float64(codec.Uint[uint64](&r)) / weightUnits
	b.Offer.Called = codec.List[ident.Enrollment](&r, nil, MaxCalled)
	return r.Done()
}

// A Pulse shows that a ledger node is alive. It is sent when a link opens, and then every PulseEvery.
type Pulse struct {
	// Placers is how many placers are linked to the node. Each wakes machines for its share of the cards.
	Placers uint32
	// Ledgers are the addresses of the cluster's ledger nodes, so that placers follow changes of membership.
	Ledgers []string
}

// Append implements Message.
func (p *Pulse) Append(dst []byte) []byte {
	dst, start := begin(dst, KindPulse)
	dst = codec.AppendLen(codec.AppendUint(dst, p.Placers), len(p.Ledgers))
	for _, address := range p.Ledgers {
		dst = codec.AppendBytes(dst, []byte(address))
	}
	return finish(dst, start)
}

// Decode reads a frame's body.
func (p *Pulse) Decode(body []byte) error {
	r := codec.NewReader(body)
	*p = Pulse{Placers: codec.Uint[uint32](&r)}
	for range r.Len(maxLedgers) {
		p.Ledgers = append(p.Ledgers, string(r.Bytes(maxAddress)))
	}
	return r.Done()
}

func readShard(r *codec.Reader) ident.Shard { return readAtMost[ident.Shard](r, MaxShard) }

func readStatus(r *codec.Reader) Status { return readAtMost(r, statuses-1) }

func readMachine(r *codec.Reader) (ident.Machine, ident.Enrollment) {
	return readAtMost(r, ident.MaxMachine), readAtMost(r, ident.MaxEnrollment)
}

func readAtMost[T codec.Unsigned](r *codec.Reader, limit T) T {
	v := codec.Uint[T](r)
	if v > limit {
		r.Fail()
		return 0
	}
	return v
}
