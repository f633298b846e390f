package pdf

import (
	"cmp"
	"slices"
	"sort"
	"unicode/utf16"
)

// A span gives the codes from one to another a value each, or all the same one.
type span[T any] struct {
	first, last uint32
	value       T
}

// spans are searched and never spelt out, since one may cover four billion codes.
type spans[T any] []span[T]

func (s spans[T]) sort() {
	slices.SortStableFunc(s, func(a, b span[T]) int { return cmp.Compare(a.first, b.first) })
}

// find also returns how far into its span the code is. It looks a little way back, for a wide span that narrow ones amend.
func (s spans[T]) find(code uint32) (value T, offset uint32, found bool) {
	const furthest = 256
	after := sort.Search(len(s), func(i int) bool { return s[i].first > code })
	for i := after - 1; i >= max(0, after-furthest); i-- {
		if code <= s[i].last {
			return s[i].value, code - s[i].first, true
		}
	}
	return value, 0, false
}

// A cmap says how long a font's codes are, and what letters or glyphs they stand for.
type cmap struct {
	// lengths has that of a code by its first byte, or zero.
	lengths [256]uint8
	// letters are in UTF-16.
	letters spans[[]byte]
	glyphs  spans[uint32]
}

func codeOf(text []byte) (code uint32) {
	for _, b := range text[:min(len(text), 4)] {
		code = code<<8 | uint32(b)
	}
	return code
}

// cmapOf is empty for anything but a stream.
func (f *file) cmapOf(o object) *cmap {
	m, s := &cmap{}, as[*stream](f, o)
	if s == nil {
		return m
	}
	p := parser{lexer: lexer{data: f.unpack(nil, s)}, work: f.work}
	f.work.Spend(tokenSteps * len(p.data))
	var operands array
	for t := p.next(); t != endToken; t = p.next() {
		if t != wordToken {
			operands = append(operands, p.object(t, 0))
			continue
		}
		width := 2
		switch string(p.text) {
		case "endbfrange", "endcidrange":
			width = 3
			fallthrough
		case "endbfchar", "endcidchar":
			for ; len(operands) >= width; operands = operands[width:] {
				m.add(codeOf(as[[]byte](f, operands[0])), codeOf(as[[]byte](f, operands[width-2])), operands[width-1])
			}
		case "endcodespacerange":
			for ; len(operands) >= width; operands = operands[width:] {
				f.work.Spend(len(m.lengths))
				m.addLengths(as[[]byte](f, operands[0]), as[[]byte](f, operands[1]))
			}
		}
		operands = nil
	}
	m.letters.sort()
	m.glyphs.sort()
	return m
}

func (m *cmap) add(first, last uint32, value object) {
	switch value := value.(type) {
	case []byte:
		m.letters = append(m.letters, span[[]byte]{first, last, value})
	case float64:
		m.glyphs = append(m.glyphs, span[uint32]{first, last, uint32(toInt(value))})
	case array:
		for i, item := range value {
			m.add(first+uint32(i), first+uint32(i), item)
		}
	}
}

func (m *cmap) addLengths(low, high []byte) {
	if len(low) > 0 && len(high) > 0 {
		for b := int(low[0]); b <= int(high[0]); b++ {
			m.lengths[b] = uint8(min(len(low), 4))
		}
	}
}

func (m *cmap) lettersOf(code uint32) (_ string, found bool) {
	const mostBytes = 512 // As the standard says.
	value, offset, found := m.letters.find(code)
	if len(value) == 1 {
		value = []byte{0, value[0]}
	}
	units := unitsOf(value[:min(len(value), mostBytes)])
	if len(units) > 0 {
		units[len(units)-1] += uint16(offset)
	}
	return string(utf16.Decode(units)), found
}

func unitsOf(text []byte) []uint16 {
	units := make([]uint16, len(text)/2)
	for i := range units {
		units[i] = uint16(codeOf(text[2*i:][:2]))
	}
	return units
}
