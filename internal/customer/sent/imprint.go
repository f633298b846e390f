package sent

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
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
			if out = appendImprint(out, doc.Text, text); err != nil || len(out) < bytesAtOnce {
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

// ImprintOf returns that of some documents. Imprints may be joined.
func ImprintOf(documents [][]byte) (imprint []byte) {
	for _, doc := range documents {
		imprint = appendImprint(imprint, doc, appendAlphanumerics(nil, doc))
	}
	return imprint
}

func appendImprint(dst, document, text []byte) []byte {
	if isTelling(document, text) {
		return binary.BigEndian.AppendUint64(dst, xxh3.Hash(text))
	} else if isShort(text) {
		return binary.BigEndian.AppendUint64(dst, shortImprint(string(text)))
	}
	for at := 0; len(text) >= PassageBytes && at+blockBytes <= len(text); at += blockBytes {
		dst = binary.BigEndian.AppendUint16(dst, uint16(xxh3.Hash(text[at:at+blockBytes])))
	}
	return dst
}

// FindInImprint is Find for all documents of an imprint. It may take a quotation that is a block short of a passage for one.
func (p Passages) FindInImprint(imprint io.Reader) (found string, _ error) {
	err := p.eachQuotation(imprint, maps.Clone(p.tiny), func(quotation string, _ int) { found = cmp.Or(found, quotation) })
	return found, err
}

// FindRareInImprint is for another upload's. It passes over tiny documents, and over what many have, since they may have had this very prompt in their texts.
func (p Passages) FindRareInImprint(imprint io.Reader) (found string, _ error) {
	const mostHolders = 4
	hits, blocks := 0, map[int]bool{}
	err := p.eachQuotation(imprint, map[uint64]string{}, func(quotation string, left int) {
		found, hits, blocks[left/blockBytes] = cmp.Or(found, quotation), hits+1, true
	})
	if hits > mostHolders*len(blocks) {
		return "", err
	}
	return found, err
}

// eachQuotation adds to quotations, and visits each that the imprint has, with the length of the parameters from there on.
func (p Passages) eachQuotation(imprint io.Reader, quotations map[uint64]string, visit func(quotation string, left int)) error {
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
			return nil
		} else if err != nil {
			return err
		}
		row = row<<16 | uint64(binary.BigEndian.Uint16(hash))
		if quotation, found := quotations[row]; found {
			visit(quotation, len(quotation))
		}
		for _, rest := range p.starts[uint16(row>>48)] {
			if width := int(byte(row >> 40)); ShortestQuoted <= width && width <= len(rest) && shortImprint(rest[:width]) == row {
				visit(rest[:width], len(rest))
			}
		}
		_, _ = in.Discard(len(hash)) // They are in the buffer.
	}
}

// shortImprint has a hash of the text's start, its length, and a hash of it all.
func shortImprint(text string) uint64 {
	return uint64(startOf(text))<<48 | uint64(len(text))<<40 | xxh3.HashString(text)>>24
}
