package wire

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A shard can seal a word only in reply to a machine. So one that has news for a machine, or wants its news, has it write:
// the leader sends every placer a Summons, and the placer that has the machine sends that a Speak.
// Neither says why. A false one costs a letter, and the machine acts only on the sealed list that answers it.

// KindSpeak is one more that a placer sends to a machine.
const KindSpeak Kind = 130

// MaxSummoned is the most machines in each list of a Summons.
const MaxSummoned = 1 << 14

// A Summons names machines that should write to a shard.
type Summons struct {
	Shard ident.Shard
	// Now has those that hold a task which is called off, and Soon those whose quiet has ended.
	Now, Soon []ident.Machine
}

// Append implements Message.
func (s *Summons) Append(dst []byte) []byte {
	dst, start := begin(dst, KindSummons)
	return finish(codec.AppendList(codec.AppendList(codec.AppendUint(dst, s.Shard), s.Now), s.Soon), start)
}

// Decode reads a frame's body. It reuses s's lists.
func (s *Summons) Decode(body []byte) error {
	r := codec.NewReader(body)
	s.Shard = readShard(&r)
	s.Now = codec.List(&r, s.Now[:0], MaxSummoned)
	s.Soon = codec.List(&r, s.Soon[:0], MaxSummoned)
	return r.Done()
}

// A Speak ends a machine's quiet at a shard.
type Speak struct {
	Shard ident.Shard
	// Now has it ask for its list at once. Otherwise it picks a moment within exchange.StillEvery, since a whole fleet may be told together.
	Now bool
}

// Append implements Message.
func (s *Speak) Append(dst []byte) []byte {
	dst, start := begin(dst, KindSpeak)
	return finish(codec.AppendBool(codec.AppendUint(dst, s.Shard), s.Now), start)
}

// Decode reads a frame's body.
func (s *Speak) Decode(body []byte) error {
	r := codec.NewReader(body)
	s.Shard, s.Now = readShard(&r), r.Bool()
	return exchange.Finish(&r)
}
