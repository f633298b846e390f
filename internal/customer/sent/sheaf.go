package sent

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"runtime"
	"slices"

	"capline/internal/base/safefile"
)

// A sheaf has each row's sketch, in the order of the rows. Only the writing of a list needs them, and they would
// double a large input's memory, so there they are in a scratch file. Their hashes are keyed.
type sheaf struct {
	rows   int
	memory []byte
	file   *os.File
}

// sketchesAtOnce is how many are held in memory.
const sketchesAtOnce = 1 << 18

// A sketchRef is all of a sketch that a comparison needs.
type sketchRef struct {
	id, row uint32
	// width is the core's, and zero if the row has no sketch.
	width uint16
}

func newSheaf(rows int) (*sheaf, error) {
	if rows <= sketchesAtOnce {
		return &sheaf{rows: rows, memory: make([]byte, rows*sketchBytes)}, nil
	}
	file, discard, err := safefile.Scratch("")
	if err != nil {
		return nil, err
	}
	s := &sheaf{rows: rows, file: file}
	runtime.AddCleanup(s, func(discard func()) { discard() }, discard)
	return s, file.Truncate(s.offsetOf(rows))
}

func (*sheaf) offsetOf(row int) int64 { return int64(row) * int64(sketchBytes) }

// A binder puts one goroutine's sketches in a sheaf, a run of rows at a time.
type binder struct {
	*sheaf
	first int
	run   []byte
}

func (b *binder) put(k sketched) (err error) {
	const bytesAtOnce = 1 << 16
	if int(k.row) != b.first+len(b.run)/sketchBytes || len(b.run) >= bytesAtOnce {
		err = b.flush()
		b.first = int(k.row)
	}
	b.run = k.appendTo(b.run)
	return err
}

func (b *binder) flush() (err error) {
	switch {
	case len(b.run) == 0:
	case b.file == nil:
		copy(b.memory[b.offsetOf(b.first):], b.run)
	default:
		_, err = b.file.WriteAt(b.run, b.offsetOf(b.first))
	}
	b.run = b.run[:0]
	return err
}

// each visits every row's record.
func (s *sheaf) each(visit func(row uint32, record []byte)) error {
	var all io.Reader = bytes.NewReader(s.memory)
	if s.file != nil {
		all = io.NewSectionReader(s.file, 0, s.offsetOf(s.rows))
	}
	chunk := make([]byte, min(s.rows, 1<<12)*sketchBytes)
	for row := 0; row < s.rows; {
		chunk = chunk[:min(int64(len(chunk)), s.offsetOf(s.rows-row))]
		if _, err := io.ReadFull(all, chunk); err != nil {
			return err
		}
		for record := range slices.Chunk(chunk, sketchBytes) {
			visit(uint32(row), record)
			row++
		}
	}
	return nil
}

// common returns, in order, the runs and short hearts that several texts chose, which the sample was too small to show.
// More texts than a thread has chose those that are also in boilerplate.
func (s *sheaf) common() (common, boilerplate []piece, _ error) {
	// A share of the runs at a time takes that share of the memory.
	shares := piece(min(8, s.rows/sketchesAtOnce+1))
	runs := make([]piece, 0, 2*s.rows/int(shares))
	for share := range shares {
		runs = runs[:0]
		if err := s.each(func(_ uint32, record []byte) {
			k := decodeSketched(record)
			for _, run := range [...]piece{k.sketch[1], k.sketch[2], k.shortHeart()} {
				if run != 0 && run>>16%shares == share {
					runs = append(runs, run&^widthMask|k.sketch[0]>>48)
				}
			}
		}); err != nil {
			return nil, nil, err
		}
		slices.Sort(runs)
		runs = slices.Compact(runs)
		common, boilerplate = append(common, sharedBy(mostSharers+1, runs)...), append(boilerplate, sharedBy(longestThread+1, runs)...)
	}
	slices.Sort(common)
	slices.Sort(boilerplate)
	return common, boilerplate, nil
}

// eachSettled visits the sketches of some rows, in the order given, without what is common.
func (s *sheaf) eachSettled(rows []uint32, visit func(sketched)) error {
	if len(rows) == 0 {
		return nil
	}
	common, boilerplate, err := s.common()
	if err != nil {
		return err
	}
	const mostPasses = 16
	atOnce := min(len(rows), max(sketchesAtOnce, len(rows)/mostPasses+1))
	sketches, places := make([]sketched, atOnce), make([]uint64, 0, atOnce)
	for share := range slices.Chunk(rows, atOnce) {
		next := places[:0]
		for place, row := range share {
			next = append(next, uint64(row)<<32|uint64(place))
		}
		slices.Sort(next)
		if err := s.each(func(row uint32, record []byte) {
			if len(next) > 0 && uint32(next[0]>>32) == row {
				sketches[uint32(next[0])], next = decodeSketched(record), next[1:]
			}
		}); err != nil {
			return err
		}
		for place, row := range share {
			sketches[place].row = row
			visit(sketches[place].without(common, boilerplate))
		}
	}
	return nil
}

func (s sketched) without(common, boilerplate []piece) sketched {
	if heart := s.shortHeart(); heart != 0 && heart.isAmong(common) {
		s.heart &= widthMask
	}
	for i, run := range s.sketch[1:] {
		switch {
		case !run.isAmong(common):
		case (run.width() == runBytes || run.isQuoted()) && run != s.sketch[0] && !run.isAmong(boilerplate):
			s.sketch[1+i] = run.withWidth(quotedWidth)
		default:
			s.sketch[1+i] = 0
		}
	}
	return s
}

// sortedByID leaves out the rows with no sketch, and those under an ID that a program has given to so many documents that it names none.
func sortedByID(all []sketchRef) []sketchRef {
	const mostNamesakes = 8
	all = slices.DeleteFunc(all, func(s sketchRef) bool { return s.width == 0 })
	slices.SortFunc(all, func(a, b sketchRef) int { return cmp.Compare(a.id, b.id) })
	sorted := all[:0]
	for n := 0; len(all) > 0; all = all[n:] {
		for n = 1; n < len(all) && all[n].id == all[0].id; {
			n++
		}
		if n <= mostNamesakes {
			sorted = append(sorted, all[:n]...)
		}
	}
	return sorted
}
