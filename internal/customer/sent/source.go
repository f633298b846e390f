package sent

import (
	"context"
	"runtime"
	"sync/atomic"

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
	// Others are further forms of the document, such as a mail's raw bytes beside its decoded text. It is known by any of them.
	Others [][]byte
	// Unread has the mark of a file that gave no text. Sending its blank row spends nothing, but to keep the row is to keep the file.
	Unread [][]byte
	// Source, if set, reads the file that the text was extracted from, where that is not among Others. Lists of earlier releases know only that.
	Source func() ([]byte, error)
	// IsAttachment tells that extraction made the document of another's attachment.
	IsAttachment bool
	// MayBeAttachment stands for that in a program's groups, which do not say: the document follows an extracted one, and is no mail.
	MayBeAttachment bool
	// columns stands for the values of the other columns that are sealed with it. It is zero if there are none.
	columns uint64
}

// mayBeInSource reports whether the source of a mail before it may repeat the document.
func (d Document) mayBeInSource() bool { return d.IsAttachment || d.MayBeAttachment }

// givenForms yields Text, and then Others.
func (d Document) givenForms(yield func([]byte) bool) {
	for i, goesOn := 0, yield(d.Text); goesOn && i < len(d.Others); i++ {
		goesOn = yield(d.Others[i])
	}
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
	// HasOthers tells that some document may have Others.
	HasOthers bool
}

// SourceOf has every row that was scanned.
func SourceOf(in *intake.Input) Source {
	return Source{Rows: int(in.Rows()), Largest: in.Largest(), Reader: func(ctx context.Context) func(uint32) (Document, error) {
		read, readOthers, sourceOf := in.RowReader(ctx), in.OtherFormsReader(ctx), in.SourceApart(ctx)
		return func(row uint32) (Document, error) {
			doc, saved, err := read(row)
			var others, unread [][]byte
			if err == nil && readOthers != nil {
				others, err = readOthers(row)
			}
			if err == nil && in.IsExtracted() {
				unread, err = in.UnreadMarks(row)
			} else if len(others) == 0 {
				others = intake.MarksOf(doc.Bytes)
			}
			return Document{
				ID: intake.DigestOfID([]byte(doc.ID)), Text: doc.Bytes, Saved: saved, Others: others, Unread: unread, Source: sourceOf(row), IsAttachment: in.IsAttachment(row),
			}.Apart(), err
		}
	}, Kin: in.KinReader, FamilyColumns: in.Columns.Family, HasOthers: in.HasRawMail() || in.IsExtracted() || len(in.Columns.Included) > 0}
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
	only := Source{Rows: len(rows), Largest: s.Largest, FamilyColumns: s.FamilyColumns, HasOthers: s.HasOthers, Reader: func(ctx context.Context) func(uint32) (Document, error) {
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
