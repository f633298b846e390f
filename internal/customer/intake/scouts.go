package intake

import (
	"bufio"
	"io"
	"runtime"
	"sync"
)

// The first pass takes every row in turn, and only it knows where a row starts. Scouts go ahead of it on all cores. Each
// takes a block of the file, guesses that a row starts at its first line, and reads on with an ordinary reader. The scanner
// takes a scout's row only if it stands just where the scout stood, and knows nothing that the scout would have needed.
// Every other row it reads itself: a faulty or huge one, a header, one after a wrong guess. So scouts change no result.

const (
	// maxBlockBytes bounds a block of long rows.
	maxBlockBytes = 1 << 20
	// scoutBuffer is how much a scout reads at a time.
	scoutBuffer = 32 << 10
)

// A pace is how far scouts go ahead.
type pace struct {
	// scouts is how many there are, and rows about how many each takes at a time.
	scouts, rows int
	// reach is how far one follows a row beyond its block.
	reach int64
}

// usualPace keeps the scouts' memory the same however many cores there are beyond those that the scanner can keep busy.
func usualPace() pace {
	cores := runtime.GOMAXPROCS(0)
	if cores == 1 {
		return pace{}
	}
	scouts := min(2*cores, 32)
	return pace{scouts: scouts, rows: 512, reach: int64(2 * aheadBytes / scouts)}
}

// A scouted row is a sound document. Its record has no text.
type scouted struct {
	// from and to are where the scout stood before and after it.
	from, to int64
	record   record
	summary  summary
	// The rest is for a load file. above is the offset of the row that the scout took to be the one before.
	above   int64
	span    span
	signs   signs
	outline outline
}

// A scout's fields are its goroutine's until reading is done.
type scout struct {
	reading    sync.WaitGroup
	reader     *reader
	again      *lineReader
	cutFile    cutFile
	start, end int64
	// isSettled is what the scanner's spans said when the scout set out.
	isSettled bool
	rows      []scouted
	// tried counts those and the rows that were left to the scanner, and covered their bytes.
	tried, covered int64
	// cells has what the records point to.
	cells []byte
}

// A cutFile is a file that seems to end early.
type cutFile struct {
	file io.ReaderAt
	end  int64
}

func (w *cutFile) ReadAt(p []byte, offset int64) (int, error) {
	return io.NewSectionReader(w.file, 0, w.end).ReadAt(p, offset)
}

func newScout(source *source) *scout {
	s := &scout{reader: source.newReader(), cutFile: cutFile{file: source.file}}
	s.reader.lines = &lineReader{file: &s.cutFile, buffer: bufio.NewReaderSize(nil, scoutBuffer)}
	s.again = newLineReader(source.file, 0)
	return s
}

// read takes the rows that start in the block.
func (s *scout) read(pace pace) {
	lines := s.reader.lines
	s.rows, s.cells, s.tried = s.rows[:0], s.cells[:0], 0
	defer func() { s.covered = lines.offset - s.start }()
	s.cutFile.end = s.end
	lines.restart(s.start - 1)
	if _, err := lines.next(); err != nil {
		return
	}
	s.cutFile.end += pace.reach
	lines.restart(lines.offset)
	table, isTable := s.reader.parser.(*tableParser)
	if isTable {
		table.isKnown = true // Only the scanner may find a header.
	}
	var strictest regularity
	for above := int64(-1); lines.offset < s.end && len(s.rows) < 2*pace.rows; s.tried++ {
		row := scouted{from: lines.offset, above: above}
		var err error
		row.record, err = s.reader.next()
		r := &row.record
		row.to, above = lines.offset, -1
		if row.to == row.from || row.to >= s.cutFile.end { // The row may have been cut short.
			return
		} else if err != nil {
			continue
		}
		if isTable {
			if strictest.section != r.section { // The scanner has found a header since the row above was read.
				row.above = -1
			}
			_, mayBeHeader := table.current.namesIn(table.row.fields, &table.options)
			if above = r.offset; !strictest.passesAnywhere(table, lines, r) || mayBeHeader && table.mayHaveHeaders() {
				continue
			}
			row.span, row.signs, row.outline = table.spanOf(lines, s.again, *r, s.isSettled), table.signs(), strictest.outline
		}
		// A line of some text may read as a row, so no scout opens a file that a row names.
		if len(r.path) > 0 || len(r.text) >= hugeBytes || s.reader.check(r) != nil || checkFamilyCell(r) != nil {
			continue
		}
		row.summary = summarize(r, r.text)
		s.detach(r)
		s.rows = append(s.rows, row)
	}
}

// detach makes a record outlast the next read.
func (s *scout) detach(r *record) {
	keep := func(cell []byte) []byte {
		s.cells = append(s.cells, cell...)
		return s.cells[len(s.cells)-len(cell) : len(s.cells) : len(s.cells)]
	}
	r.text, r.path, r.idCell = nil, nil, nil
	r.id, r.key, r.family, r.familyEnd, r.secondFamily = keep(r.id), keep(r.key), keep(r.family), keep(r.familyEnd), keep(r.secondFamily)
	for i, n := range r.nested {
		r.nested[i].id = keep(n.id)
	}
}

// A party is the scouts of one scanner.
type party struct {
	pace pace
	// out are those that have a block, in the file's order, and taken counts the first one's rows that lie behind.
	out   []*scout
	taken int
	idle  []*scout
	// next is where the next block starts, blockBytes is its size, and end is the file's.
	next, blockBytes, end int64
}

func newParty(source *source, pace pace) *party {
	const shortRow = 32
	p := &party{pace: pace, next: max(1, source.start, source.listingEnd), blockBytes: int64(pace.rows) * shortRow}
	if info, err := source.file.Stat(); err == nil { // Otherwise the scanner reads alone.
		p.end = info.Size()
	}
	for at := p.next; at < p.end && len(p.idle) < pace.scouts; at += p.blockBytes {
		p.idle = append(p.idle, newScout(source))
	}
	return p
}

// rowFrom returns the row that a scout read from an offset, if any did. It lasts until the next call, whose offset is no less.
func (p *party) rowFrom(offset int64, isSettled bool) *scouted {
	for p.send(offset, isSettled); len(p.out) > 0; p.send(offset, isSettled) {
		s := p.out[0]
		s.reading.Wait()
		for p.taken < len(s.rows) && s.rows[p.taken].from < offset {
			p.taken++
		}
		if p.taken < len(s.rows) {
			if row := &s.rows[p.taken]; row.from == offset && (row.span == oneLine || s.isSettled == isSettled) {
				return row
			}
		}
		if offset < s.end {
			break
		}
		p.blockBytes = max(1, min(s.covered*int64(p.pace.rows)/max(1, s.tried), 2*p.blockBytes, maxBlockBytes))
		p.out, p.idle, p.taken = p.out[1:], append(p.idle, s), 0
	}
	return nil
}

// send gives each idle scout a block.
func (p *party) send(offset int64, isSettled bool) {
	for p.next = max(p.next, offset); len(p.idle) > 0 && p.next < p.end; p.next += p.blockBytes {
		s := p.idle[0]
		p.idle, p.out = p.idle[1:], append(p.out, s)
		s.start, s.end, s.isSettled = p.next, p.next+p.blockBytes, isSettled
		s.reading.Go(func() { s.read(p.pace) })
	}
}

// wait returns once no scout is reading.
func (p *party) wait() {
	for _, s := range p.out {
		s.reading.Wait()
	}
}
