package intake

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// A file may have been read under a wrong encoding, and saved in another since. Nobody names the right one, so each is tried.

// Recoded looks for the texts that some rows had when they were read under an Encoding. For each row that only takes, in order,
// it yields the first that had accepts for it. It yields none for another text, and zero if this reading has lost some of the row's bytes.
// The result may be gone through again, and then has the rows that were passed over before their charset was found.
func (in *Input) Recoded(ctx context.Context, only func(row uint32) bool, name string, had func(text uint64) bool) iter.Seq2[Texts, error] {
	// Texts that are simply other ones use up the search, and then only the charsets that have fitted are tried.
	// As many bytes again are spread over all the rows, since those at the start may have been edited.
	const budget, leastCost, mostCost = 64 << 10, 256, 16 << 10
	then, unknown := encodingOf(nil, name)
	asked := in.rowsOf(only)
	var fitted []encoding.Encoding
	left, seen, savedOf := float64(budget), 0, in.savedReader(ctx, name)
	return in.reread(ctx, only, func(r *reader, offset int64, content []byte) (Texts, error) {
		row := asked[seen%len(asked)]
		seen, left = seen+1, left+budget/float64(len(asked))
		if unknown != nil || isASCII(content) {
			return nil, unknown
		}
		charsets := fitted
		if left > 0 {
			charsets = slices.Concat(fitted, legacyCharsets)
		} else if len(fitted) == 0 && !bytes.ContainsRune(content, utf8.RuneError) {
			return nil, nil
		}
		saved, err := savedOf(r, row, offset, content)
		if err != nil {
			return nil, err
		}
		for i, right := range charsets {
			for _, form := range saved.recodings(then, right) {
				if text := DigestOf(Document{Bytes: form}).Text; had(text) {
					if i >= len(fitted) {
						fitted = append(fitted, right)
					}
					return Texts{text}, nil
				}
			}
		}
		if left > 0 {
			left -= float64(min(max(len(content), leastCost), mostCost))
		}
		if saved.hasLost {
			return Texts{0}, nil
		}
		return nil, nil
	})
}

func (in *Input) rowsOf(only func(row uint32) bool) (rows []uint32) {
	for row := range in.Rows() {
		if only(row) {
			rows = append(rows, row)
		}
	}
	return rows
}

// lostBytesReader returns a savedBytes for rows whose conversion has lost some. Their file is read once more, unconverted, where that can be done.
func (in *Input) lostBytesReader(ctx context.Context) func(row uint32, content []byte) ([]byte, error) {
	var r *reader
	s := in.source
	return func(row uint32, content []byte) ([]byte, error) {
		s.readRaw.Do(func() {
			if s.raw = in.readUnder(ctx, RawEncoding); s.raw != nil {
				s.again = append(s.again, s.raw.source)
			}
		})
		if s.raw == nil {
			s.isGarbled.Store(true)
			if narrow, isNarrow := s.rowCharset().(*charmap.Charmap); isNarrow {
				return guessSaved(content, narrow), nil
			}
			return content, nil
		} else if r == nil {
			r = s.raw.source.newReader()
		}
		docs, err := s.raw.fetch(ctx, r, []uint32{row})
		if err != nil {
			return nil, err
		}
		if converted, _ := s.rowCharset().NewDecoder().Bytes(docs[0].Bytes); !bytes.Equal(converted, content) && !bytes.Equal(docs[0].Bytes, content) {
			s.isGarbled.Store(true)
		}
		return docs[0].Bytes, nil
	}
}

// IsGarbled reports whether Recoded has met a row whose lost bytes it could not get back, so that it may have missed its text.
func (in *Input) IsGarbled() bool { return in.source.isGarbled.Load() }

// guessSaved takes each lost byte for the first that the charset lacks. A row for which that is right shows whose documents these are.
func guessSaved(content []byte, charset *charmap.Charmap) (saved []byte) {
	lost := byte(utf8.RuneSelf)
	for lost < 0xff && charset.DecodeByte(lost) != utf8.RuneError {
		lost++
	}
	for _, r := range string(content) {
		b, fits := charset.EncodeRune(r)
		if !fits {
			b = lost
		}
		saved = append(saved, b)
	}
	return saved
}
