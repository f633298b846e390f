package intake

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
)

// blockBytes is about how much of a file a blockParser takes at a time. Each line counts for documentBytes more.
const blockBytes = 8 << 20

// blockParser reads JSON Lines for the first pass, which takes every record in turn. Finding the ends of lines
// is quick and parsing them is not, so it parses a block of lines at a time, on all cores.
type blockParser struct {
	options Options
	// parsed is what is left of block.
	block, parsed []record
	// last and err are what follows parsed, once err is set.
	last record
	err  error
}

func (p *blockParser) next(lines *lineReader) (record, error) {
	if len(p.parsed) == 0 && p.err == nil {
		p.readBlock(lines)
	}
	if len(p.parsed) == 0 {
		return p.last, p.err
	}
	r := p.parsed[0]
	p.parsed = p.parsed[1:]
	return r, nil
}

func (p *blockParser) readBlock(lines *lineReader) {
	p.parsed = p.block[:0]
	for size := 0; size < blockBytes; {
		line, offset, err := lines.nextRecord()
		if err != nil {
			p.last, p.err = record{offset: offset}, err
			break
		}
		// Until it is parsed, a record holds its whole line as its text.
		p.parsed = append(p.parsed, record{offset: offset, text: bytes.Clone(line)})
		size += documentBytes + len(line)
	}
	p.block = p.parsed
	var workers sync.WaitGroup
	for share := range slices.Chunk(p.parsed, 1+len(p.parsed)/runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			parser := jsonParser{options: p.options}
			for i, raw := range share {
				share[i] = parser.recordOf(raw.text, raw.offset)
			}
		})
	}
	workers.Wait()
}
