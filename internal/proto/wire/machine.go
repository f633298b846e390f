package wire

import (
	"net"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// The frames that a machine sends.
const (
	KindHello Kind = iota + 1
	KindRequest
	KindWantModule
	// KindPing has no body. A placer answers it with a Notice.
	KindPing
	KindFetch
	KindCredit
	// KindElsewhere has no body. The machine has another connection, so no bid stands on this one, and its end is no news to any shard.
	KindElsewhere
	KindWantSpan
)

// The frames that a placer sends to a machine.
const (
	KindNotice Kind = iota + 16
	KindAnswer
	KindPiece
	// KindBidAgain has no body. The machine's bid is used up, and a shard may have more for it.
	KindBidAgain
	KindNeeds
)

// KindUpgrade has no body. A worker of any release that gets it tells its volunteer to upgrade, so its number is fixed.
const KindUpgrade Kind = 21

// KindSpan is one more that a placer sends.
const KindSpan = KindUpgrade + 1

// KindMoving has no body. A placer sends it every MovingEvery while it is reading a long request of the machine's, or while
// that or the machine's input waits its turn there. The machine cannot see either, since buffers take all that it writes.
const KindMoving Kind = 128

// KindUnwanted is one more that a machine sends.
const KindUnwanted Kind = 129

// MovingEvery is well within the silence after which a machine doubts its placer.
const MovingEvery = time.Second

// Optional reports whether a machine or a placer that does not know a kind skips its frames. Later releases add only such kinds.
func (k Kind) Optional() bool { return 128 <= k && k < 192 }

// Limits on frames.
const (
	// MaxRequestFrame bounds what a placer reads from a machine, and a ledger node from a placer.
	MaxRequestFrame = exchange.MaxRequest + 256<<10
	// MaxReplyFrame bounds what travels the other way: all that a machine may hold, in full combines.
	MaxReplyFrame = exchange.MaxHeld*(exchange.MaxFanIn*(exchange.MaxSealedResult+64)+spec.MaxParamsBytes) + 64<<10
	// MaxInput bounds a record or a module.
	MaxInput = spec.MaxGroupBytes + 1<<20
)

// SilenceKeepAlive spares each end of an idle machine's connection four probes a minute. The protocol has its own pings.
func SilenceKeepAlive(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlive(false) // it fails only on a closed connection
	}
}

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
	return exchange.Finish(&r)
}

// A Notice answers a Hello and a ping. It comes at once when the placer loses or regains the ledgers or hears of a new shard,
// and otherwise with the next frame after it has changed.
type Notice struct {
	// Serving is false while the placer is cut off. Its machines should then try other placers.
	Serving bool
	// Crowded tells that bids wait for the servers, and not for work. Asking again would only add to that.
	Crowded bool
	// Shards is the highest shard number that the placer has heard of.
	Shards ident.Shard
	// Quiet is how long a machine that is owed nothing should go without a ping, in whole seconds.
	Quiet time.Duration
}

// The bounds of Notice.Quiet.
const (
	LeastQuiet = 5 * time.Second
	MostQuiet  = exchange.BeatEvery
)

// WaitsPerQuiet divides Notice.Quiet into the least that a machine waits for a crowded placer's answer, and then for its pong.
// MostQuiet and both waits leave time to beat through another placer before the directory misses the machine.
const WaitsPerQuiet = 10

// Append implements Message.
func (n *Notice) Append(dst []byte) []byte {
	dst, start := begin(dst, KindNotice)
	dst = codec.AppendUint(codec.AppendBool(codec.AppendBool(dst, n.Serving), n.Crowded), n.Shards)
	return finish(codec.AppendUint(dst, uint8(n.Quiet/time.Second)), start)
}

// Decode reads a frame's body.
func (n *Notice) Decode(body []byte) error {
	r := codec.NewReader(body)
	n.Serving, n.Crowded, n.Shards = r.Bool(), r.Bool(), readShard(&r)
	n.Quiet = min(max(time.Duration(codec.Uint[uint8](&r))*time.Second, LeastQuiet), MostQuiet)
	return exchange.Finish(&r)
}

// A Request is all that a machine has to say at one time: letters to shards, and a bid that replaces its last.
type Request struct {
	Letters []Letter
	Bid     Bid
}

// A Letter is a sealed exchange.Request for one shard, or with Shard 0 a sealed heartbeat.
// A connection may have one open for each shard. A second is a breach of the protocol, and closes it.
type Letter struct {
	Shard ident.Shard
	// Alone marks a letter that does not bear the bid's number, and so cannot share a turn with it.
	Alone bool
	// Greeting marks a letter to a shard at which the machine knows of no task. A placer lets other requests pass it.
	Greeting bool
	Sealed   []byte
}

// AnyShard is what a bid is sealed for, since every shard must be able to open it.
const AnyShard ident.Shard = 1<<32 - 1

// A Bid says how much more work a machine can take. The placer keeps it, and offers it to shards. The zero Bid takes none.
type Bid struct {
	// Want, Idle and Cores are copies of what is sealed.
	Want, Idle, Cores uint8
	// Seen counts the new tasks that the machine has heard of on this connection. Any that are on their way count against the bid.
	Seen   uint32
	Sealed []byte
}

// maxBid bounds a sealed bid. The largest leaves an eighth of it for later abilities and fields.
const maxBid = 4 << 10

// Append implements Message.
func (q *Request) Append(dst []byte) []byte {
	dst, start := begin(dst, KindRequest)
	dst = codec.AppendLen(dst, len(q.Letters))
	for _, letter := range q.Letters {
		dst = codec.AppendBool(codec.AppendBool(codec.AppendUint(dst, letter.Shard), letter.Alone), letter.Greeting)
		dst = codec.AppendBytes(dst, letter.Sealed)
	}
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, q.Bid.Want), q.Bid.Idle), q.Bid.Cores)
	return finish(codec.AppendBytes(codec.AppendUint(dst, q.Bid.Seen), q.Bid.Sealed), start)
}

// Decode reads a frame's body. It reuses q's list of letters.
func (q *Request) Decode(body []byte) error {
	r := codec.NewReader(body)
	q.Letters = q.Letters[:0]
	for range r.Len(MaxShard + 1) {
		q.Letters = append(q.Letters, Letter{readShard(&r), r.Bool(), r.Bool(), r.Bytes(exchange.MaxRequest)})
	}
	q.Bid = Bid{Want: readAtMost[uint8](&r, exchange.MaxGrants)}
	q.Bid.Idle, q.Bid.Cores = readAtMost(&r, q.Bid.Want), codec.Uint[uint8](&r)
	q.Bid.Seen, q.Bid.Sealed = codec.Uint[uint32](&r), r.Bytes(maxBid)
	return exchange.Finish(&r)
}

// An Answer is a shard's reply to a letter, to a bid, or to both. The records of the groups that it grants follow as Pieces.
// One shard's answers come in the order in which it made them.
type Answer struct {
	Shard  ident.Shard
	Status Status
	// Letter tells that it closes the open letter. Otherwise Sealed starts with the keys.Receipt of the bid.
	Letter bool
	Sealed []byte
}

// Append implements Message.
func (a *Answer) Append(dst []byte) []byte {
	dst, start := begin(dst, KindAnswer)
	dst = codec.AppendUint(codec.AppendUint(dst, a.Shard), a.Status)
	return finish(append(codec.AppendBool(dst, a.Letter), a.Sealed...), start)
}

// Decode reads a frame's body.
func (a *Answer) Decode(body []byte) error {
	r := codec.NewReader(body)
	a.Shard, a.Status, a.Letter, a.Sealed = readShard(&r), readStatus(&r), r.Bool(), r.Rest()
	return r.Done()
}
