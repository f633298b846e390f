package sent

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"capline/internal/customer/intake"
)

// A Document is all that the record goes by.
type Document struct {
	// ID is intake.DigestOfID's.
	ID   uint64
	Text []byte
	// Saved has the bytes from which a legacy charset made Text, if one did.
	Saved []byte
}

// noID is the ID of a program's document that has none.
var noID = intake.DigestOfID(nil)

// A Source is an input whose documents can be read again.
type Source struct {
	Rows int
	// Largest is the most bytes that a reader holds at once.
	Largest int
	// Reader returns a function for one goroutine, which asks for rising rows. A document need last only until the next call.
	Reader func(context.Context) func(row uint32) (Document, error)
	// Kin is like Reader. It is nil for a program's documents, which name no families.
	Kin func() func(row uint32) (intake.Kin, error)
	// FamilyColumns are those that gave any row its family.
	FamilyColumns []string
}

// SourceOf has every row that was scanned.
func SourceOf(in *intake.Input) Source {
	return Source{int(in.Rows()), in.Largest(), func(ctx context.Context) func(uint32) (Document, error) {
		read := in.RowReader(ctx)
		return func(row uint32) (Document, error) {
			doc, saved, err := read(row)
			return Document{intake.DigestOfID([]byte(doc.ID)), doc.Bytes, saved}, err
		}
	}, in.KinReader, in.Columns.Family}
}

// A visitor serves one goroutine. It reads a row only if it needs to.
type visitor func(row uint32, read func(uint32) (Document, error)) error

// each visits all rows, on as many cores as the documents' size allows.
func (s Source) each(ctx context.Context, newVisitor func() visitor) error {
	const bytesAtOnce, stretchesEach = 32 << 20, 4
	workers := max(1, min(runtime.GOMAXPROCS(0), bytesAtOnce/max(1, s.Largest), s.Rows/16))
	stretch := int64(s.Rows/(workers*stretchesEach) + 1)
	var taken atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	for range workers {
		all.Go(func() error {
			read, visit := s.Reader(ctx), newVisitor()
			for end := taken.Add(stretch); end-stretch < int64(s.Rows); end = taken.Add(stretch) {
				for row := end - stretch; row < min(end, int64(s.Rows)) && ctx.Err() == nil; row++ {
					if err := visit(uint32(row), read); err != nil {
						return err
					}
				}
			}
			return ctx.Err()
		})
	}
	return all.Wait()
}

// Only has some of the rows, which rise.
func (s Source) Only(rows []uint32) Source {
	only := Source{Rows: len(rows), Largest: s.Largest, FamilyColumns: s.FamilyColumns, Reader: func(ctx context.Context) func(uint32) (Document, error) {
		read := s.Reader(ctx)
		return func(row uint32) (Document, error) { return read(rows[row]) }
	}}
	if s.Kin != nil {
		only.Kin = func() func(uint32) (intake.Kin, error) {
			read := s.Kin()
			return func(row uint32) (intake.Kin, error) { return read(rows[row]) }
		}
	}
	return only
}

// Texts returns a number for each row, which is the same for texts that have the same letters, and zero for a blank one.
func (s Source) Texts(ctx context.Context) ([]uint64, error) {
	texts := make([]uint64, s.Rows)
	return texts, s.each(ctx, func() visitor {
		l := letters{isCaseless: true}
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			texts[row] = l.numberOf(doc.Text)
			return err
		}
	})
}

// StampedTexts is Texts, but with one number also for copies that differ in their stamps.
func (s Source) StampedTexts(ctx context.Context) ([]uint64, error) {
	texts, bodies := make([]uint64, s.Rows), make([]uint64, s.Rows)
	err := s.each(ctx, func() visitor {
		l := letters{isCaseless: true}
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			texts[row] = l.numberOf(doc.Text)
			if body := bodyOf(doc.Text); len(body) != len(doc.Text) {
				bodies[row] = l.numberOf(body)
			}
			return err
		}
	})
	// What passes for a stamp depends on case and white space, which must part no copies.
	rows := make([]uint32, s.Rows)
	for row := range rows {
		rows[row] = uint32(row)
	}
	slices.SortFunc(rows, func(a, b uint32) int {
		if texts[a] != texts[b] {
			return cmp.Compare(texts[a], texts[b])
		}
		return cmp.Compare(bodies[b], bodies[a])
	})
	var text, number uint64
	for _, row := range rows {
		if texts[row] != text {
			text, number = texts[row], cmp.Or(bodies[row], texts[row])
		}
		texts[row] = number
	}
	return texts, err
}

func (l *letters) numberOf(text []byte) uint64 {
	if l.set(text); len(l.text) == 0 {
		return 0
	}
	return xxh3.Hash(l.text)
}
