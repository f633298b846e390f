package intake

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/text/encoding"
)

// Texts are what Digest.Text may have been for a document under release 7781b03 or earlier, which took its bytes as
// they were read. The first is for the bytes at hand. A blank document's are zero, and so are those that repeat.
type Texts []uint64

// EarlierTexts has three: the content as it is, as a load file gives it, and as Windows saves it.
func EarlierTexts(content []byte) Texts {
	if isBlank(content) {
		return make(Texts, 3)
	}
	plain := bytes.ReplaceAll(content, crlf, lf)
	return Texts{exactText(content)}.with(content, plain, bytes.ReplaceAll(plain, lf, crlf))
}

func (t Texts) with(content []byte, forms ...[]byte) Texts {
	for _, form := range forms {
		if t = append(t, 0); !bytes.Equal(form, content) {
			t[len(t)-1] = exactText(form)
		}
	}
	return t
}

func exactText(content []byte) uint64 {
	sum := sha256.Sum256(content)
	return binary.BigEndian.Uint64(sum[:])
}

// EarlierTexts reads the input again, and yields those of every row that only takes, in order. They go on with the ways in which
// those releases misread it, since a document that is now read rightly must not look new.
func (in *Input) EarlierTexts(ctx context.Context, only func(row uint32) bool) iter.Seq2[Texts, error] {
	return func(yield func(Texts, error) bool) {
		rows, next := 0, 0
		for row := range in.Rows() {
			if only(row) {
				rows++
			}
		}
		in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
			texts, err := r.earlierTexts(offset, content)
			if next++; IsSearched(next-1, rows) && !isBlank(content) {
				texts = texts.searched(content, r.newlineMark())
			}
			return texts, err
		})(yield)
	}
}

func (r *reader) newlineMark() []byte {
	if table, isTable := r.parser.(*tableParser); isTable {
		return table.newlineMark
	}
	return nil
}

func (in *Input) reread(ctx context.Context, only func(row uint32) bool, textsOf func(r *reader, offset int64, content []byte) (Texts, error)) iter.Seq2[Texts, error] {
	return func(yield func(Texts, error) bool) {
		byRow := *in
		byRow.layout = layout{}
		for row := range in.Rows() {
			if only(row) {
				byRow.layout.add([]uint32{row})
			}
		}
		byRow.Groups = len(byRow.layout.ends)
		rows, reader := byRow.layout.rows, in.source.newReader()
		for docs, err := range byRow.All(ctx) {
			var texts Texts
			if err == nil {
				texts, err = textsOf(reader, in.places.at(rows[0]).offset, docs[0].Bytes)
			}
			if rows = rows[1:]; !yield(texts, err) || err != nil {
				return
			}
		}
	}
}

func (r *reader) earlierTexts(offset int64, content []byte) (Texts, error) {
	texts, s := EarlierTexts(content), r.source
	if isBlank(content) {
		return texts, nil
	}
	// They kept a byte-order mark in a row, and dropped a file's.
	if bare, isMarked := bytes.CutPrefix(content, byteOrderMark); isMarked {
		texts = texts.with(content, bare)
	} else {
		texts = texts.with(content, slices.Concat(byteOrderMark, content))
	}
	// What a DAT file's reader takes for line breaks was text in any other format.
	if mark := r.newlineMark(); len(mark) > 0 {
		texts = texts.with(content, bytes.ReplaceAll(content, lf, mark))
	}
	// They converted UTF-8 under --encoding, which may since have been left out.
	charset := orWindows1252(s.documentCharset)
	if !isASCII(content) || isUTF16(charset) {
		garbled, _ := charset.NewDecoder().Bytes(content) // It replaces what it cannot read.
		texts = texts.with(content, garbled, bytes.ReplaceAll(garbled, datBreak, lf))
	}
	// Or it has since been added.
	if s.options.Encoding != "" && !isASCII(content) {
		forms, err := r.otherReadings(offset, content, encoding.Nop)
		if texts = texts.with(content, forms...); err != nil {
			return nil, err
		}
	}
	// They kept one CR of two and both of a doubled quote, and took a comma in a heading for a sign of padding.
	if _, isTable := r.parser.(*tableParser); isTable {
		texts = texts.with(content, append(bytes.Clone(content), '\r'), bytes.ReplaceAll(content, []byte("þ"), []byte("þþ")), bytes.TrimLeft(content, " "))
	}
	// They took as it is a file of indented JSON, or of UTF-16 that they did not know for that.
	var whole record
	var err error
	if file := s.shardAt(offset); file != nil && file.isIndented {
		whole = record{path: []byte(file.name), isListed: true}
	} else if isUTF16(charset) {
		whole, err = r.recordAt(offset)
	}
	if err == nil && len(whole.path) > 0 {
		var found inputFile
		if found, err = r.fileOf(whole); err == nil {
			err = r.load(found)
			texts = texts.with(content, bytes.TrimPrefix(r.loaded.Bytes(), byteOrderMark))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrChanged, err)
	}
	return texts, nil
}
