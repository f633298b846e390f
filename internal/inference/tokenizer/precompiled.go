package tokenizer

import (
	"bytes"
	"encoding/binary"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/graphemes"
)

// precompiled is SentencePiece's normalizer, as its models store it: the size of a double-array trie in the format of
// darts-clone, the trie, and the replacements that it points to, each ended by a zero.
type precompiled struct {
	Offset uint64
	Bytes  int

	trie, replacements []byte
}

func (p *precompiled) open(data Data) {
	raw := make([]byte, p.Bytes)
	data.Read(raw, p.Offset)
	end := 4 + binary.LittleEndian.Uint32(raw)
	p.trie, p.replacements = raw[4:end], raw[end:]
}

// apply follows Hugging Face and not SentencePiece: a short grapheme is replaced whole, by the rule for its shortest beginning.
func (p *precompiled) apply(text string) string {
	const longGrapheme = 6
	out := make([]byte, 0, len(text))
	for each := graphemes.FromString(text); each.Next(); {
		grapheme := each.Value()
		if replacement, found := p.lookUp(grapheme); found && len(grapheme) < longGrapheme {
			out = append(out, replacement...)
			continue
		}
		for at, c := range grapheme {
			if replacement, found := p.lookUp(grapheme[at:][:utf8.RuneLen(c)]); found {
				out = append(out, replacement...)
			} else {
				out = utf8.AppendRune(out, c)
			}
		}
	}
	return string(out)
}

func (p *precompiled) lookUp(text string) (replacement []byte, found bool) {
	const isValue, hasLeaf, label = 1 << 31, 1 << 8, 0xff
	unitAt := func(i uint32) uint32 { return binary.LittleEndian.Uint32(p.trie[4*i:]) }
	offsetOf := func(unit uint32) uint32 { return unit >> 10 << (unit & (1 << 9) >> 6) }
	at := offsetOf(unitAt(0))
	for i := 0; i < len(text) && text[i] != 0; i++ {
		at ^= uint32(text[i])
		unit := unitAt(at)
		if unit&(isValue|label) != uint32(text[i]) {
			break
		}
		if at ^= offsetOf(unit); unit&hasLeaf != 0 {
			replacement, _, _ = bytes.Cut(p.replacements[unitAt(at)&^isValue:], []byte{0})
			return replacement, true
		}
	}
	return nil, false
}
