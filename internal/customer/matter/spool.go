package matter

import (
	"fmt"
	"io"
	"os"

	"capline/internal/base/safefile"
)

// A Spool holds records in a scratch file, which it makes in Dir when that is first needed.
type Spool struct {
	Dir string

	file    *os.File
	discard func()
	end     int64
}

// Hold reads a record once, and returns one that is read from the spool.
func (s *Spool) Hold(r Record) (_ Record, err error) {
	if s.file == nil {
		if err = safefile.MkdirAll(s.Dir); err == nil {
			s.file, s.discard, err = safefile.Scratch(s.Dir)
		}
		if err != nil {
			return r, fmt.Errorf("the record of the rows takes a scratch file: %w", err)
		}
	}
	start := s.end
	size, err := r.writeFamilies(io.NewOffsetWriter(s.file, start))
	s.end += size
	r.Families = func(visit func([]Row)) error { return readFamilies(io.NewSectionReader(s.file, start, size), visit) }
	return r, err
}

// Close ends the records that it holds.
func (s *Spool) Close() {
	if s.file != nil {
		s.discard()
	}
}
