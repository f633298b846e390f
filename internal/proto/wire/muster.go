package wire

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// The frames of a muster. A placer sends the first to machines, and passes the second on from them to the shard's leader.
const (
	KindMuster Kind = iota + 24
	KindPresent
)

// MusterShard is what an answer to a muster is sealed for, so that it cannot pass for a letter or a bid.
const MusterShard = AnyShard - 1

// maxPresent bounds a sealed answer.
const maxPresent = 1 << 10

// A Muster asks a machine to show a shard its stamp.
type Muster struct {
	Shard ident.Shard
	Call  uint64
}

// Append implements Message.
func (m *Muster) Append(dst []byte) []byte {
	dst, start := begin(dst, KindMuster)
	return finish(codec.AppendUint(codec.AppendUint(dst, m.Shard), m.Call), start)
}

// Decode reads a frame's body.
func (m *Muster) Decode(body []byte) error {
	r := codec.NewReader(body)
	m.Shard, m.Call = readShard(&r), codec.Uint[uint64](&r)
	return exchange.Finish(&r)
}

// A Present is a sealed exchange.Present, on its way to a shard's leader. It has no answer.
type Present struct {
	Shard ident.Shard
	// Hello is a claim, which opening the seal proves.
	Hello
	Sealed []byte
}

// Append implements Message.
func (p *Present) Append(dst []byte) []byte {
	dst, start := begin(dst, KindPresent)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, p.Shard), p.Machine), p.Enrollment)
	return finish(codec.AppendBytes(dst, p.Sealed), start)
}

// Decode reads a frame's body.
func (p *Present) Decode(body []byte) error {
	r := codec.NewReader(body)
	p.Shard = readShard(&r)
	p.Machine, p.Enrollment = readMachine(&r)
	p.Sealed = r.Bytes(maxPresent)
	return exchange.Finish(&r)
}
