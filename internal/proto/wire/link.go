package wire

import (
	"slices"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// The frames of a link. A placer sends Forwards, Gones, Presents and Pings, a ledger node sends the rest, and both send Unserved.
const (
	KindForward Kind = iota + 32
	KindVerdict
	KindBulletin
	KindPulse
	KindGone
	KindSummons
	KindUnserved
)

// Limits and timing of a link.
const (
	// LinkBuffer is a good size for a link's Reader.
	LinkBuffer = 64 << 10
	// PulseEvery is how often a ledger node sends a Pulse, and a placer a Ping that needs no answer.
	PulseEvery = 250 * time.Millisecond
	// MaxCalled is the most enrollments that one bulletin carries. Append drops the rest.
	MaxCalled = 4096
	// MaxShard is the highest shard number.
	MaxShard = 1023

	maxLedgers = 1024
	maxAddress = 300
)

// A Forward is a machine's letter, its bid, or both, on their way to a shard's leader, or with Shard 0 a heartbeat
// on its way to the directory's, whose bid only shows what the machine lends.
// The node answers each with one Verdict, in any order, unless the link closes.
// A placer may send the same one again, to any node.
type Forward struct {
	ID    uint64
	Shard ident.Shard
	// Machine and Enrollment are claims, which opening either seal proves.
	Machine    ident.Machine
	Enrollment ident.Enrollment
	// Address is the machine's IP address as text, sent with heartbeats only.
	Address []byte
	Bid     []byte
	// Taken is how much of the bid is used up.
	Taken uint8
	// NoFresh tells that the bid is offered because its enrollment is called: it may take what it was chosen for, and no fresh card.
	NoFresh bool
	Letter  []byte
}

// Append implements Message.
func (f *Forward) Append(dst []byte) []byte {
	dst, start := begin(dst, KindForward)
	dst = codec.AppendUint(codec.AppendUint(dst, f.ID), f.Shard)
	dst = codec.AppendUint(codec.AppendUint(dst, f.Machine), f.Enrollment)
	dst = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(dst, f.Address), f.Bid), f.Taken)
	return finish(append(codec.AppendBool(dst, f.NoFresh), f.Letter...), start)
}

// Decode reads a frame's body.
func (f *Forward) Decode(body []byte) error {
	r := codec.NewReader(body)
	f.ID, f.Shard = codec.Uint[uint64](&r), readShard(&r)
	f.Machine, f.Enrollment = readMachine(&r)
	f.Address, f.Bid, f.Taken, f.NoFresh, f.Letter = r.Bytes(maxAddress), r.Bytes(maxBid), codec.Uint[uint8](&r), r.Bool(), r.Rest()
	return r.Done()
}

// A Status says what became of a request.
type Status uint8

// The statuses.
const (
	// Answered requests come back with a sealed reply, unless they were only a bid and got nothing.
	Answered Status = iota
	// Retry means that this node does not lead, is overloaded, or cannot tell whether the request committed.
	// The placer sends it again, and the machine never sees this status.
	Retry
	// Refused requests did not open or decode. The machine checks its enrollment, which a restore may have ended.
	Refused
	// Excused closes a letter that was Excusable, with no reply. The shard has judged its stamp, and the machine holds nothing there.
	Excused
	statuses
)

// Dry is why a bid got nothing.
type Dry uint8

// The reasons.
const (
	// NotDry bids got work, were refused only work to hold ahead, or sent a spent number.
	NotDry Dry = iota
	// Empty means that no job has a card now.
	Empty
	// Spent means that the owner may read no more of any job that is dealing. That lasts until the offer's Epoch changes.
	Spent
	// Resting means that the machine is barred, or may take none of the present cards. Its bid may come again after Rest.
	// Beside grants, it means that the machine may take no more than those.
	Resting
	// Earning means that the owner has drawn all of its allowance. One of its bids from this placer may come after each Rest.
	Earning
)

// A Verdict answers a Forward. The fields after Status are sent only with Answered.
type Verdict struct {
	ID     uint64
	Status Status
	Dry    Dry
	Rest   time.Duration
	// Again tells that the request's number was spent, so that the reply lists all that the machine holds.
	// The placer then sends only the records that the machine asks for.
	Again bool
	// Grants counts the tasks in the reply, combines too, and Used how much of the bid they have used up, which may be more.
	Grants, Used uint8
	// Cores is how many cores the machine's tasks from this shard would take at once. The shards' shares of the fleet are counted in it.
	Cores  uint16
	Parts  []VerdictPart
	Sealed []byte
}

// A VerdictPart names the groups of one job whose records the machine may have.
type VerdictPart struct {
	// Input is the job that uploaded the groups. Manifest is Job's.
	Job, Input ident.Job
	Manifest   ident.Hash
	Groups     []uint32
}

// Append implements Message.
func (v *Verdict) Append(dst []byte) []byte {
	dst, start := begin(dst, KindVerdict)
	dst = codec.AppendUint(codec.AppendUint(dst, v.ID), v.Status)
	if v.Status != Answered {
		return finish(dst, start)
	}
	dst = codec.AppendUint(codec.AppendUint(dst, v.Dry), uint32(min(max(v.Rest, 0), 24*time.Hour).Milliseconds()))
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendBool(dst, v.Again), v.Grants), v.Used), v.Cores)
	dst = codec.AppendLen(dst, len(v.Parts))
	for i := range v.Parts {
		part := &v.Parts[i]
		dst = codec.AppendList(append(exchange.AppendJobs(dst, part.Job, part.Input), part.Manifest[:]...), part.Groups)
	}
	return finish(append(dst, v.Sealed...), start)
}

// Decode reads a frame's body. It reuses v's lists of parts and groups.
func (v *Verdict) Decode(body []byte) error {
	r := codec.NewReader(body)
	*v = Verdict{ID: codec.Uint[uint64](&r), Status: readStatus(&r), Parts: v.Parts[:0]}
	if v.Status != Answered {
		return r.Done()
	}
	v.Dry, v.Rest = readAtMost(&r, Earning), time.Duration(codec.Uint[uint32](&r))*time.Millisecond
	v.Again, v.Grants, v.Used, v.Cores = r.Bool(), codec.Uint[uint8](&r), codec.Uint[uint8](&r), codec.Uint[uint16](&r)
	count := r.Len(exchange.MaxHeld)
	v.Parts = slices.Grow(v.Parts, count)[:count]
	for i := range v.Parts {
		part := &v.Parts[i]
		part.Job, part.Input = exchange.ReadJobs(&r)
		r.Fill(part.Manifest[:])
		part.Groups = codec.List(&r, part.Groups[:0], exchange.MaxHeld)
	}
	v.Sealed = r.Rest()
	return r.Done()
}

// A Gone tells a shard's leader that a machine's connection has closed, or fallen silent. It has no answer.
// The machine may be back already, through another placer.
type Gone struct {
	Shard      ident.Shard
	Machine    ident.Machine
	Enrollment ident.Enrollment
	// SilentFor is how long the machine has said nothing on a connection that is still open, in whole seconds. It is zero if that has closed.
	SilentFor time.Duration
}

// Append implements Message.
func (g *Gone) Append(dst []byte) []byte {
	dst, start := begin(dst, KindGone)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, g.Shard), g.Machine), g.Enrollment)
	return finish(codec.AppendUint(dst, uint16(g.SilentFor/time.Second)), start)
}

// Decode reads a frame's body.
func (g *Gone) Decode(body []byte) error {
	r := codec.NewReader(body)
	g.Shard, g.Machine, g.Enrollment = readShard(&r), readAtMost(&r, ident.MaxMachine), readAtMost(&r, ident.MaxEnrollment)
	g.SilentFor = time.Duration(codec.Uint[uint16](&r)) * time.Second
	return r.Done()
}

// A Ping is a placer's KindPing.
type Ping struct {
	// Pulse is the Number of the last that the placer has read on this link, or zero. It is an earlier one by as long as deals have waited for their input.
	Pulse uint64
	// Delay is about the longest that the servers now take over a request, until its input can leave the placer.
	Delay time.Duration
}

// Append implements Message.
func (p *Ping) Append(dst []byte) []byte {
	dst, start := begin(dst, KindPing)
	dst = codec.AppendUint(codec.AppendUint(dst, p.Pulse), uint16(min(p.Delay, time.Minute).Milliseconds()))
	return finish(dst, start)
}

// Decode reads a frame's body into a new list.
func (p *Ping) Decode(body []byte) error {
	r := codec.NewReader(body)
	p.Pulse = codec.Uint[uint64](&r)
	p.Delay = time.Duration(codec.Uint[uint16](&r)) * time.Millisecond
	return r.Done()
}

// An Offer tells placers what a shard has to deal, so that they know where to offer bids.
type Offer struct {
	// Cards is how many cards may be dealt now.
	Cards uint64
	// Weight is the share of the fleet that this shard should get, relative to other shards.
	Weight float64
	// Epoch changes when a Spent owner or a Resting machine may have something to take again.
	Epoch uint64
	// Round is the time between the shard's entries, or zero while it has no job. A placer's own rounds are a small part of it.
	Round time.Duration
	// Called lists enrollments that the shard has chosen for a retry or a combine, even if Spent or with no Cards.
	// Placers offer the bid of one machine of each, busy or not.
	Called []ident.Enrollment
	// Needs names the data of the shard's jobs.
	Needs Needs
}

// A Bulletin is a node's word on one shard, or with Shard 0 on the directory. A node sends one for each group
// that it leads when a link opens and whenever the offer changes, and one without Leading when it steps down.
// A placer follows the claim with the highest Term, and sends it everything that is still unanswered.
type Bulletin struct {
	Shard   ident.Shard
	Term    uint64
	Leading bool
	// Call, unless it is zero, is that of a muster. The shard takes no request until that is over, unless it is Dealing.
	Call    uint64
	Dealing bool
	// Offer should have no Cards while the shard deals nothing, as when the blob store is down.
	Offer Offer
}

// Append implements Message.
func (b *Bulletin) Append(dst []byte) []byte {
	dst, start := begin(dst, KindBulletin)
	dst = codec.AppendBool(codec.AppendUint(codec.AppendUint(dst, b.Shard), b.Term), b.Leading)
	dst = codec.AppendBool(dst, b.Dealing)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, b.Call), b.Offer.Cards), b.Offer.Epoch)
	dst = codec.AppendUint(codec.AppendUint(dst, uint64(b.Offer.Weight*weightUnits)), uint8(b.Offer.Round.Milliseconds()))
	dst = b.Offer.Needs.append(dst)
	dst = codec.AppendList(dst, b.Offer.Called[:min(len(b.Offer.Called), MaxCalled)])
	return finish(b.Offer.Needs.appendRanks(dst), start)
}

// weightUnits makes weights whole numbers on the wire, which rules out NaN and negatives.
const weightUnits = 1 << 20

// Decode reads a frame's body.
func (b *Bulletin) Decode(body []byte) error {
	r := codec.NewReader(body)
	*b = Bulletin{Shard: readShard(&r), Term: codec.Uint[uint64](&r), Leading: r.Bool(), Dealing: r.Bool(), Call: codec.Uint[uint64](&r)}
	b.Offer.Cards, b.Offer.Epoch = codec.Uint[uint64](&r), codec.Uint[uint64](&r)
	b.Offer.Weight = float64(codec.Uint[uint64](&r)) / weightUnits
	b.Offer.Round = time.Duration(codec.Uint[uint8](&r)) * time.Millisecond
	b.Offer.Needs = readNeeds(&r)
	b.Offer.Called = codec.List[ident.Enrollment](&r, nil, MaxCalled)
	b.Offer.Needs.readRanks(&r)
	return r.Done()
}

// A Pulse shows that a ledger node is alive. It is sent when a link opens, and then every PulseEvery.
type Pulse struct {
	// Number counts the node's pulses.
	Number uint64
	// Placers is how many placers are linked to the node. Each offers bids for its share of the cards.
	Placers uint32
	// Shards is how many the cluster has, with a leader or without.
	Shards ident.Shard
	// Ledgers are the addresses of the cluster's ledger nodes, so that placers follow changes of membership.
	Ledgers []string
}

// Append implements Message.
func (p *Pulse) Append(dst []byte) []byte {
	dst, start := begin(dst, KindPulse)
	dst = codec.AppendUint(codec.AppendUint(dst, p.Number), p.Placers)
	dst = codec.AppendLen(codec.AppendUint(dst, p.Shards), len(p.Ledgers))
	for _, address := range p.Ledgers {
		dst = codec.AppendBytes(dst, []byte(address))
	}
	return finish(dst, start)
}

// Decode reads a frame's body.
func (p *Pulse) Decode(body []byte) error {
	r := codec.NewReader(body)
	*p = Pulse{Number: codec.Uint[uint64](&r), Placers: codec.Uint[uint32](&r), Shards: readShard(&r)}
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
