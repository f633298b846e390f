package intake

import (
	"bytes"
	"context"
	"fmt"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// A savedText is a document beside the bytes that it was read from.
type savedText struct {
	content, bytes []byte
	// hasLost tells that its conversion replaced some of those. A U+FFFD that the file itself holds is no loss.
	hasLost bool
	// unmarked has the bytes too, with each mark that was taken for a line break, since in another charset that is a part of letters.
	unmarked, mark []byte
}

// savedReader is for texts that are to be compared with those that were read under an Encoding.
func (in *Input) savedReader(ctx context.Context, name string) func(r *reader, row uint32, offset int64, content []byte) (savedText, error) {
	lostBytes, charset := in.lostBytesReader(ctx), in.source.rowCharset()
	return func(r *reader, row uint32, offset int64, content []byte) (s savedText, err error) {
		record, err := r.recordAt(offset)
		if err != nil {
			return s, fmt.Errorf("%w: %w", ErrChanged, err)
		}
		s.content = content
		isFile := len(record.path) > 0
		if narrow, isNarrow := charset.(*charmap.Charmap); isNarrow && !isFile && r.textHasMark() {
			s.unmarked, s.mark = guessSaved(r.unmarkedText(), narrow), guessSaved(r.newlineMark(), narrow)
		}
		if s.bytes, err = r.savedBytes(offset, content); err != nil || charset == encoding.Nop || name == in.Encoding() || !bytes.ContainsRune(content, utf8.RuneError) {
			return s, err
		}
		if !isFile && bytes.Equal(s.bytes, content) {
			s.bytes, err = lostBytes(row, content)
		}
		s.hasLost = !bytes.Equal(bytes.TrimPrefix(s.bytes, byteOrderMark), content) || !isFile && in.IsGarbled()
		return s, err
	}
}

// unmarkedText is that of the last row that a table's reader read, with its newline marks.
func (r *reader) unmarkedText() []byte {
	table := r.parser.(*tableParser)
	return table.current.record(table.row.fields).text
}

func (r *reader) textHasMark() bool {
	return len(r.newlineMark()) > 0 && bytes.Contains(r.unmarkedText(), r.newlineMark())
}

// recodings has what a text was if it is misread now, and if it was misread then.
func (s savedText) recodings(then, right encoding.Encoding) [][]byte {
	forms := [][]byte{decoded(s.bytes, right)}
	if s.unmarked != nil {
		forms = append(forms, decoded(s.unmarked, right))
		if _, isNarrow := right.(*charmap.Charmap); !isNarrow {
			forms = append(forms, s.brokenBetweenLetters(right))
		}
	}
	if narrow, unfit := right.NewEncoder().Bytes(s.content); unfit == nil {
		forms = append(forms, decoded(narrow, then))
	}
	return forms
}

// brokenBetweenLetters takes a mark for a line break unless it ends a letter that has begun.
func (s savedText) brokenBetweenLetters(charset encoding.Encoding) (text []byte) {
	for part := range bytes.SplitAfterSeq(s.unmarked, s.mark) {
		line, isMarked := bytes.CutSuffix(part, s.mark)
		if letters := decoded(line, charset); isMarked && !bytes.HasSuffix(letters, []byte(string(utf8.RuneError))) {
			text = append(append(text, letters...), lf...)
		} else {
			text = append(text, decoded(part, charset)...)
		}
	}
	return text
}

func decoded(saved []byte, charset encoding.Encoding) []byte {
	text, _ := charset.NewDecoder().Bytes(saved) // It replaces what it cannot read.
	return text
}
