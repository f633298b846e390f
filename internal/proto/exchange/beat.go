package exchange

import (
	"slices"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// BeatEvery is the longest that a machine goes without telling the directory, as shard 0, that it is there.
const BeatEvery = 90 * time.Second

// A Beat is a machine's heartbeat.
type Beat struct {
	// Token comes from the last BeatReply, and is zero before any. It shows that the beat is no replay.
	Token uint64
	// Instance is drawn at random when the agent starts. Two that alternate reveal a cloned identity.
	Instance uint64
	// Placers is the digest of those that the machine has.
	Placers uint32
	// Version is the worker's, in its own words.
	Version string
	// Watermark is the highest that the machine had when it came to this incarnation, and Latest that of now.
	Watermark, Latest Watermark
	// Interims are of earlier incarnations.
	Interims Interims
	// Unsure is as in a Present.
	Unsure bool
	// GPU names the one that the machine lends, if any, in its own words.
	GPU string
}

// maxVersion bounds a Beat's Version and its GPU, which are cut short to fit.
const maxVersion = 64

// gpuField is the tag of a Beat's GPU.
const gpuField = 32

// Append appends the beat's encoding to dst.
func (b Beat) Append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, b.Token), b.Instance), b.Placers)
	dst = b.Watermark.append(codec.AppendBytes(dst, []byte(b.Version[:min(len(b.Version), maxVersion)])))
	for _, w := range slices.Backward(b.Interims[:]) {
		dst = w.appendAs(dst, interimField)
	}
	if b.GPU != "" {
		dst = appendField(dst, gpuField, []byte(b.GPU[:min(len(b.GPU), maxVersion)]))
	}
	return b.Latest.appendAs(appendFlag(dst, unsureField, b.Unsure), latestField)
}

// Decode reads what Append wrote.
func (b *Beat) Decode(data []byte) error {
	r := codec.NewReader(data)
	*b = Beat{Token: codec.Uint[uint64](&r), Instance: codec.Uint[uint64](&r), Placers: codec.Uint[uint32](&r), Version: string(r.Bytes(maxVersion))}
	return readFields(&r, func(tag uint64, field []byte) {
		if b.Watermark.readField(tag, field); tag == latestField {
			b.Latest.read(field)
		} else if tag == interimField {
			var w Watermark
			w.read(field)
			b.Interims = b.Interims.With(w)
		} else if tag == gpuField {
			b.GPU = string(field[:min(len(field), maxVersion)])
		}
		b.Unsure = b.Unsure || tag == unsureField
	})
}

// A Bar is what keeps a machine from getting keys.
type Bar uint8

// The bars, from least to most. A suspended machine goes on beating, and so learns when it may work again.
const (
	NotBarred Bar = iota
	Suspended
	Revoked
)

// A BeatReply answers a Beat.
type BeatReply struct {
	Token uint64
	// Again tells that the beat's token was stale. The machine beats once more with this one, without waiting.
	Again bool
	Bar   Bar
	Date  Date
	// Relisted tells that the machine lacks the present Placers, which are left out otherwise.
	Relisted bool
	Placers  Placers
	// Mirrors are the URLs from which to take jobs' data first, with spaces between them.
	Mirrors   string
	Watermark Watermark
	// Abandoned shards were given up while they were being made, and will never answer a letter.
	Abandoned Shards
	// Settled tells that the cluster waits for no respondent, so nothing that the machine has forgotten is still asked for.
	Settled bool
}

// Shards is a set of them, with a bit for each.
type Shards string

// With returns the set with one more.
func (set Shards) With(shard ident.Shard) Shards {
	bits := append([]byte(set), make([]byte, max(0, int(shard/8)+1-len(set)))...)
	bits[shard/8] |= 1 << (shard % 8)
	return Shards(bits)
}

// Has reports whether a shard is in the set.
func (set Shards) Has(shard ident.Shard) bool {
	return int(shard/8) < len(set) && set[shard/8]&(1<<(shard%8)) != 0
}

// maxMirrors bounds the bytes of a list of mirrors.
const maxMirrors = 4 << 10

// A Date shows that a bid was made lately. Only the directory's leader can make one, and each is later than the last.
type Date struct {
	At, Proof uint64
}

// Append appends the date's encoding to dst.
func (d Date) Append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, d.At), d.Proof)
}

func readDate(r *codec.Reader) Date { return Date{codec.Uint[uint64](r), codec.Uint[uint64](r)} }

// Append appends the reply's encoding to dst.
func (p BeatReply) Append(dst []byte) []byte {
	dst = p.Date.Append(codec.AppendUint(codec.AppendBool(codec.AppendUint(dst, p.Token), p.Again), p.Bar))
	dst = codec.AppendBytes(codec.AppendBool(dst, p.Relisted), []byte(p.Placers))
	if dst = p.Watermark.append(codec.AppendBytes(dst, []byte(p.Mirrors))); p.Abandoned != "" {
		dst = appendField(dst, abandonedField, []byte(p.Abandoned))
	}
	return appendFlag(dst, settledField, p.Settled)
}

// Decode reads what Append wrote.
func (p *BeatReply) Decode(data []byte) error {
	r := codec.NewReader(data)
	*p = BeatReply{Token: codec.Uint[uint64](&r), Again: r.Bool(), Bar: codec.Uint[Bar](&r), Date: readDate(&r)}
	p.Relisted, p.Placers = r.Bool(), Placers(r.Bytes(maxPlacers))
	p.Mirrors = string(r.Bytes(maxMirrors))
	if p.Bar > Revoked {
		r.Fail()
	}
	return readFields(&r, func(tag uint64, field []byte) {
		if p.Watermark.readField(tag, field); tag == abandonedField {
			p.Abandoned = Shards(field)
		}
		p.Settled = p.Settled || tag == settledField
	})
}
