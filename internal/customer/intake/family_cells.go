package intake

import (
	"bytes"
	"iter"
)

// familyCells packs each row's family cell end to end. A cell that repeats the last is stored once.
type familyCells struct {
	cells column[byte]
	// spans has the start and the end of each row's cell, up to the last row that has one.
	spans column[[2]uint32]
	rows  uint32
	last  []byte
}

func (f *familyCells) add(cell []byte) {
	if f.rows++; len(cell) == 0 {
		return
	}
	for f.spans.length < f.rows-1 {
		f.spans.add([2]uint32{})
	}
	if cell = cell[:min(len(cell), MaxIDBytes)]; !bytes.Equal(cell, f.last) {
		for _, b := range cell {
			f.cells.add(b)
		}
		f.last = append(f.last[:0], cell...)
	}
	f.spans.add([2]uint32{f.cells.length - uint32(len(cell)), f.cells.length})
}

func (f *familyCells) appendCell(dst []byte, row uint32) []byte {
	if row < f.spans.length {
		for span := *f.spans.at(row); span[0] < span[1]; span[0]++ {
			dst = append(dst, *f.cells.at(span[0]))
		}
	}
	return dst
}

// NamedFamilies yields the rows of each family that the input names, with the first name that they give it. For
// attachments that follow their parent, that is the parent. Neither lasts beyond its turn.
func (in *Input) NamedFamilies() iter.Seq2[[]byte, []uint32] {
	return func(yield func([]byte, []uint32) bool) {
		var name []byte
		for family := range in.families.ends {
			rows := in.families.rowsOf(family)
			name = name[:0]
			for i := 0; i < len(rows) && len(name) == 0; i++ {
				name = in.familyCells.appendCell(name, rows[i])
			}
			if len(name) > 0 && !yield(name, rows) {
				return
			}
		}
	}
}
