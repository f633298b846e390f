package intake

import (
	"context"
	"fmt"
	"sort"
	"sync"
)

// A document has one budget, whether it is sent raw or extracted, and by whichever version of an extractor.

// OtherFormsReader returns a function with which one goroutine reads a row as it would be if it were, or were not, extracted.
// A raw row gives its texts and its attachments', with the marks of the native files among them.
// A text gives the mark of its native file, or else the source of its mail or web page. It is nil if no row has another form.
func (in *Input) OtherFormsReader(ctx context.Context) func(row uint32) ([][]byte, error) {
	x := in.extraction
	if x == nil {
		return nil
	} else if !in.IsExtracted() {
		return func(row uint32) ([][]byte, error) { return x.formsOf(ctx, row) }
	}
	source := in.sourceReader(ctx)
	return func(row uint32) (_ [][]byte, err error) {
		var form []byte
		switch p := in.pieceOf(row); {
		case p == nil, p.digest.Text == 0, p.isAttachment && !p.hasMark:
			return nil, nil
		case p.hasMark:
			form, err = x.markOf(p)
		default:
			form, err = source(row)
		}
		return [][]byte{form}, err
	}
}

// UnreadMarks returns the mark of a row's file, if no text could be extracted from that.
func (in *Input) UnreadMarks(row uint32) ([][]byte, error) {
	p := in.pieceOf(row)
	if p == nil || !p.hasMark || p.digest.Text != 0 {
		return nil, nil
	}
	mark, err := in.extraction.markOf(p)
	return [][]byte{mark}, err
}

// sourceReader returns a function with which one goroutine reads the whole file that a piece was extracted from.
func (in *Input) sourceReader(ctx context.Context) func(row uint32) ([]byte, error) {
	newReader := sync.OnceValue(in.source.newReader)
	return func(row uint32) ([]byte, error) {
		docs, err := in.extraction.raw.fetch(ctx, newReader(), []uint32{in.pieceOf(row).of})
		if err != nil {
			return nil, err
		}
		return docs[0].Bytes, nil
	}
}

// SourceApart returns a function for one goroutine. For the text of a native file that is no attachment,
// that gives what reads the file. For any other row it gives nil.
func (in *Input) SourceApart(ctx context.Context) func(row uint32) func() ([]byte, error) {
	read := in.sourceReader(ctx)
	return func(row uint32) func() ([]byte, error) {
		if p := in.pieceOf(row); p == nil || !p.hasMark || p.isAttachment || p.digest.Text == 0 {
			return nil
		}
		return func() ([]byte, error) { return read(row) }
	}
}

func (x *extraction) formsOf(ctx context.Context, row uint32) (forms [][]byte, _ error) {
	if err := x.run(ctx); err != nil {
		return nil, err
	}
	first := uint32(sort.Search(int(x.pieces.length), func(i int) bool { return x.pieces.at(uint32(i)).of >= row }))
	for i := first; i < x.pieces.length && x.pieces.at(i).of == row; i++ {
		p := x.pieces.at(i)
		doc, err := x.document(p, p.size)
		if p.digest.Text != 0 {
			forms = append(forms, doc.Bytes)
		}
		if err == nil && p.hasMark {
			doc.Bytes, err = x.markOf(p)
			forms = append(forms, doc.Bytes)
		}
		if err != nil {
			return nil, err
		}
	}
	return forms, nil
}

func (x *extraction) markOf(p *piece) ([]byte, error) {
	mark := make([]byte, markBytes)
	if _, err := x.file.ReadAt(mark, p.at+int64(p.idBytes)+int64(p.reasonBytes)+int64(p.size)); err != nil {
		return nil, fmt.Errorf("reading extracted text back: %w", err)
	}
	return mark, nil
}
