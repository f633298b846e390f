package sent

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/zeebo/xxh3"
)

// An imprint lets a rerun's parameters be checked against documents that are no longer at hand. It is a row of 16-bit hashes,
// of which any blocksInRow tell a quotation. A text has one for each block of its letters, and any passage covers enough of those.
// A text that is shorter than a passage has that many for its whole.
const blockBytes, blocksInRow = PassageBytes / (blocksInRow + 1), 4

// WriteImprint writes that of all documents, in any order.
func (s Source) WriteImprint(ctx context.Context, w io.Writer) error {
	const bytesAtOnce = 1 << 16
	var mu sync.Mutex
	var pending []*[]byte
	flush := func(out *[]byte) (err error) {
		mu.Lock()
		defer mu.Unlock()
		_, err = w.Write(*out)
		*out = (*out)[:0]
		return err
	}
	err := s.each(ctx, func() visitor {
		var text, out []byte
		mu.Lock()
		defer mu.Unlock()
		pending = append(pending, &out)
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			text = appendAlphanumerics(text[:0], doc.Text)
			if out = appendImprint(out, text); err != nil || len(out) < bytesAtOnce {
				return err
			}
			return flush(&out)
		}
	})
	for _, out := range pending {
		if err == nil {
			err = flush(out)
		}
	}
	return err
}

func appendImprint(dst, text []byte) []byte {
	if isShort(text) {
		return binary.BigEndian.AppendUint64(dst, shortImprint(string(text)))
	}
	for at := 0; len(text) >= PassageBytes && at+blockBytes <= len(text); at += blockBytes {
		dst = binary.BigEndian.AppendUint16(dst, uint16(xxh3.Hash(text[at:at+blockBytes])))
	}
	return dst
}

// FindInImprint is Find for all documents of an imprint. It may take a quotation that is a block short of a passage for one.
func (p Passages) FindInImprint(imprint io.Reader) (string, error) {
	quotations := map[uint64]string{}
	for _, text := range p.texts {
		for rest := text; len(rest) >= ShortestQuoted; rest = rest[1:] {
			var row uint64
			for block := range min(blocksInRow, len(rest)/blockBytes) {
				row = row<<16 | uint64(uint16(xxh3.HashString(rest[block*blockBytes:][:blockBytes])))
			}
			if len(rest) >= blocksInRow*blockBytes {
				quotations[row] = rest
			}
		}
	}
	in, row := bufio.NewReaderSize(imprint, 1<<16), uint64(0)
	for {
		hash, err := in.Peek(2)
		if errors.Is(err, io.EOF) {
			return "", nil
		} else if err != nil {
			return "", err
		}
		row = row<<16 | uint64(binary.BigEndian.Uint16(hash))
		if quotation, found := quotations[row]; found {
			return quotation, nil
		}
		for _, rest := range p.starts[uint16(row>>48)] {
			if width := int(byte(row >> 40)); ShortestQuoted <= width && width <= len(rest) && shortImprint(rest[:width]) == row {
				return rest[:width], nil
			}
		}
		_, _ = in.Discard(len(hash)) // They are in the buffer.
	}
}

// shortImprint has a hash of the text's start, its length, and a hash of it all.
func shortImprint(text string) uint64 {
	return uint64(startOf(text))<<48 | uint64(len(text))<<40 | xxh3.HashString(text)>>24
}
