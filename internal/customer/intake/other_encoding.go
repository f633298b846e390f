package intake

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// Encoding is Options.Encoding under one name for each, and empty for UTF-8.
func (in *Input) Encoding() string {
	if in.source.options.Encoding == RawEncoding {
		return RawEncoding
	} else if in.source.isOneByteDAT { // It needs a name of its own, since the files that it points to are not converted.
		return "cp1252"
	}
	return nameOf(in.source.documentCharset)
}

// TextsUnder is like EarlierTexts, with what Digest.Text would be if the same files were read under another Encoding.
// The first of each row's is zero.
func (in *Input) TextsUnder(ctx context.Context, only func(row uint32) bool, name string) iter.Seq2[Texts, error] {
	return func(yield func(Texts, error) bool) {
		charset, err := encodingOf(nil, name)
		if err != nil {
			yield(nil, err)
			return
		}
		again, row := in.digestsUnder(ctx, name), uint32(0)
		in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
			forms, err := r.otherReadings(offset, content, charset)
			texts := Texts{0}
			for _, form := range forms {
				texts = append(texts, DigestOf(Document{Bytes: form}).Text)
			}
			for !only(row) {
				row++
			}
			if row++; again != nil {
				texts = append(texts, again.at(row-1).Text)
			}
			return texts, err
		})(yield)
	}
}

func (in *Input) digestsUnder(ctx context.Context, name string) *column[Digest] {
	again := in.readUnder(ctx, name)
	if again == nil || again.Close() != nil {
		return nil
	}
	return &again.digests
}

// readUnder reads a file that was converted whole under another encoding, since a conversion need not give its bytes back.
// It returns nil unless that gives the same rows.
func (in *Input) readUnder(ctx context.Context, name string) *Input {
	options := in.source.options
	if in.source.rowCharset() == encoding.Nop || in.Files == int(in.Rows()) || name == "" {
		return nil
	}
	options.Encoding, options.Progress = name, nil
	again, err := scanFrom(ctx, in.source.path, in.source.pipeAgain(), options)
	if err != nil {
		return nil
	} else if again.Rows() != in.Rows() {
		_ = again.Close() // It was only read.
		return nil
	}
	return again
}

// orWindows1252 gives the one legacy charset that is ever taken without being named.
func orWindows1252(charset encoding.Encoding) encoding.Encoding {
	if charset == encoding.Nop {
		return charmap.Windows1252
	}
	return charset
}

// otherReadings returns a document's bytes as they were saved, and as another charset or their own mark converts them.
func (r *reader) otherReadings(offset int64, content []byte, other encoding.Encoding) (forms [][]byte, _ error) {
	saved, err := r.savedBytes(offset, content)
	if err != nil {
		return nil, err
	}
	charset := markedCharset(saved)
	if charset == nil {
		charset = orWindows1252(other)
	}
	converted, _ := charset.NewDecoder().Bytes(saved) // It replaces what it cannot read.
	for _, form := range [][]byte{saved, converted} {
		if !bytes.Equal(form, content) {
			forms = append(forms, form)
		}
	}
	return forms, nil
}

// savedBytes returns a document as its file has it, as far as that can be told.
func (r *reader) savedBytes(offset int64, content []byte) ([]byte, error) {
	record, err := r.recordAt(offset)
	saved := content
	if err == nil && len(record.path) > 0 {
		var found inputFile
		if found, err = r.fileOf(record); err == nil {
			err = r.load(found)
			saved = r.loaded.Bytes()
		}
	} else if narrow, unfit := orWindows1252(r.source.documentCharset).NewEncoder().Bytes(content); unfit == nil && !isASCII(content) {
		saved = narrow // A file of rows was converted whole.
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrChanged, err)
	}
	return saved, nil
}
