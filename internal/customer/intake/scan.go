package intake

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

const (
	maxProblems   = 10
	progressEvery = 1024
)

// place is where a document's record starts, and what it held during the scan.
type place struct {
	offset   int64
	size     uint32
	checksum uint32
}

// names stands in for a document's ID and family, which are too many to keep.
// Equal ID hashes are confirmed against the file. Should two families' hashes
// collide, they share a group and both are still whole.
type names struct{ id, family uint64 }

// scanner is the first pass.
type scanner struct {
	in       *Input
	options  Options
	reader   *reader
	names    column[names]
	digest   hash.Hash
	scratch  []byte
	problems []error
	// byParent is set if families are given by naming a parent document.
	byParent bool
}

func newScanner(in *Input, options Options) *scanner {
	return &scanner{in: in, options: options, reader: in.source.newReader(), digest: sha256.New()}
}

func (s *scanner) scan(ctx context.Context) error {
	if err := s.readRecords(ctx); err != nil {
		return err
	}
	if len(s.problems) == 0 && s.in.Documents == 0 {
		return fmt.Errorf("%s holds no documents", s.in.source.path)
	}
	rows := s.rowsByID()
	s.findDuplicates(rows)
	if len(s.problems) == 0 {
		s.followParents(rows)
	}
	if len(s.problems) == 0 {
		s.group(rows)
	}
	if s.full() {
		s.problems = append(s.problems, fmt.Errorf("stopped after %d problems", maxProblems))
	}
	if len(s.problems) > 0 {
		return errors.Join(s.problems...)
	}
	s.in.Groups = len(s.in.layout.ends)
	s.in.layout.writeTo(s.digest)
	s.digest.Sum(s.in.Fingerprint[:0])
	return ctx.Err()
}

func (s *scanner) readRecords(ctx context.Context) error {
	sawFamily, inTurn := false, s.in.source.newReader()
	if _, isJSON := inTurn.parser.(*jsonParser); isJSON {
		inTurn.parser = &blockParser{options: s.options}
	}
	for !s.full() {
		if err := ctx.Err(); err != nil {
			return err
		}
		record, err := inTurn.next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil { // The rows after it cannot be told apart.
			s.complain(record.offset, err)
			return nil
		}
		if s.in.Documents == MaxDocuments {
			return fmt.Errorf("%s holds more than %d documents: divide it into several jobs", s.in.source.path, MaxDocuments)
		}
		if err := s.admit(record); err != nil {
			s.complain(record.offset, err)
			if errors.Is(err, errNotUTF8) { // It is the file's fault, so once is enough.
				return nil
			}
		}
		sawFamily = sawFamily || record.hasFamilyColumn
	}
	if s.options.FamilyColumn != "" && !s.options.NoFamilies && !sawFamily && s.in.Documents > 0 {
		return fmt.Errorf("%s has no column %q for --family-column", s.in.source.path, s.options.FamilyColumn)
	}
	return nil
}

func (s *scanner) admit(record record) error {
	switch {
	case record.problem != nil:
		return record.problem
	case len(record.id) == 0:
		return errors.New("the ID is empty")
	case len(record.id) > MaxIDBytes:
		return fmt.Errorf("the ID is longer than %d bytes", MaxIDBytes)
	case !utf8.Valid(record.id) && s.in.source.isFolder:
		return fmt.Errorf("the name %q is not UTF-8: rename the file", record.id)
	case !utf8.Valid(record.id):
		return fmt.Errorf("the ID %q %w", record.id, errNotUTF8)
	case s.options.Encoding != RawEncoding && !utf8.Valid(record.text):
		// Passed on, the same words would get another label than in a UTF-8 file.
		return fmt.Errorf("the text %w (--encoding %s takes its bytes as they are)", errNotUTF8, RawEncoding)
	}
	content, err := s.reader.content(record)
	if err != nil {
		return err
	}
	s.in.places.add(place{record.offset, uint32(len(content)), checksum(record.id, content)})
	s.names.add(names{xxhash.Sum64(record.id), xxhash.Sum64(familyOf(record))})
	s.byParent = s.byParent || record.familyIsParent

	s.scratch = binary.AppendUvarint(s.scratch[:0], uint64(len(record.id)))
	s.scratch = binary.AppendUvarint(append(s.scratch, record.id...), uint64(len(content)))
	s.digest.Write(s.scratch)
	s.digest.Write(content)

	s.in.Documents++
	s.in.Bytes += int64(len(content))
	if s.options.Progress != nil && s.in.Documents%progressEvery == 0 {
		s.options.Progress(s.in.Documents)
	}
	return nil
}

// noFamily is how exports spell an empty cell.
var noFamily = bytes.Split([]byte(`,-,n/a,#n/a,na,nan,none,null,\N`), []byte(","))

// familyOf puts a document with no family in one named by its own ID, which is
// what its attachments hold if the file leaves a parent's cell empty.
func familyOf(record record) []byte {
	for _, placeholder := range noFamily {
		if bytes.EqualFold(record.family, placeholder) {
			return record.id
		}
	}
	return record.family
}

// checksum detects a document that was edited between the passes.
func checksum(id, content []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(id), crc32.IEEETable, content)
}

func (s *scanner) full() bool { return len(s.problems) >= maxProblems }

func (s *scanner) complain(offset int64, problem error) {
	if !s.full() {
		s.problems = append(s.problems, fmt.Errorf("%s: %w", s.in.source.locate(offset), problem))
	}
}
