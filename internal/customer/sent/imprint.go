package sent

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// An imprint lets a rerun's parameters be checked against documents that are no longer at hand. It is a row of 16-bit hashes,
// of which any blocksInRow tell a quotation. A text has one for each block of its letters, and any passage covers enough of those.
// A text that is shorter than a passage has that many for its whole.
const blockBytes, blocksInRow = PassageBytes / (blocksInRow + 1), 4

// WriteImprint writes that of all documents, in any order.
func (s Source) WriteImprint(ctx context.Context, w io.Writer) error {
	return s.writeImprint(ctx, w, func(uint32) Fate { return Send }, appendImprint)
}

func (s Source) writeImprint(ctx context.Context, w io.Writer, fateOf func(uint32) Fate, appendTo func(dst, document, text []byte) []byte) error {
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
			if fateOf(row) == Leave {
				return nil
			}
			doc, err := read(row)
			for form := range doc.givenForms {
				text = appendAlphanumerics(text[:0], form)
				out = appendTo(out, form, text)
			}
			if err != nil || len(out) < bytesAtOnce {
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
	if len(text) < PassageBytes {
		return dst
	}
	return appendBlocks(dst, text)
}

func appendBlocks(dst, text []byte) []byte {
	for at := 0; at+blockBytes <= len(text); at += blockBytes {
		dst = binary.BigEndian.AppendUint16(dst, uint16(xxh3.Hash(text[at:at+blockBytes])))
	}
	return dst
}

// FindInImprint is Find for all documents of an imprint. It may take a quotation that is a block short of a passage for one.
func (p Passages) FindInImprint(imprint io.Reader) (found string, _ error) {
	err := p.eachQuotation(imprint, p.tiny, func(q quotation) { found = cmp.Or(found, q.text) })
	return found, err
}

// HasImprint is false for a list of an earlier release, which shows only a document that is quoted nearly whole.
func (e Entry) HasImprint() bool { return e.Version == version }

// FindInOther is for another upload, whose list may be nil. withImprint runs a search on its folder's imprint, if that is at hand.
// It passes over tiny documents, and over what a quarter of them have, since they may have had this very prompt in their texts.
// A damaged list is that upload's trouble.
func (p Passages) FindInOther(list *List, withImprint func(search func(io.Reader) (string, error)) string) (found string) {
	var prompts []string
	thread := 0
	if list != nil && list.HasImprint() {
		var err error
		if found, err = p.FindInList(*list); found != "" || err == nil {
			return found
		}
	} else if list != nil {
		if found, prompts, _ = list.frozen().FindIn(p.readings); found != "" {
			return found
		}
		thread = (list.Documents + list.Kept) / 4
	}
	return withImprint(func(imprint io.Reader) (string, error) { return p.findRare(imprint, prompts, thread) })
}

// findRare returns a quotation that is none of some prompts, and that only a few documents have, or those of one thread.
// Each place is judged by itself, so that a common footer excuses nothing beside it.
func (p Passages) findRare(imprint io.Reader, prompts []string, thread int) (string, error) {
	const few = 4
	for i, prompt := range prompts {
		prompts[i] = string(appendAlphanumerics(nil, []byte(prompt)))
	}
	hits, quotations := map[int]int{}, map[int]string{}
	err := p.eachQuotation(imprint, nil, func(q quotation) {
		if !q.isWhole || !slices.Contains(prompts, q.text) {
			hits[q.place], quotations[q.place] = hits[q.place]+1, q.text
		}
	})
	for _, place := range slices.Sorted(maps.Keys(hits)) {
		// A document that has a passage hits it once in each block's length. A prompt's last block may be filled by chance.
		holders, sum := hits[place-blockBytes], 0
		for at := place - blockBytes + 1; at < place+blockBytes; at++ {
			sum += hits[at]
			if at > place {
				sum -= hits[at-blockBytes]
			}
			holders = max(holders, sum)
		}
		// Only some of a short passage's holders hit it at all, so it takes a second hit to show that there are no more.
		if holders <= few || holders <= thread && hits[place+blockBytes] > 0 {
			return quotations[place], err
		}
	}
	return "", err
}

// A quotation is a whole document, or else the parameters from where a passage starts. Places in different readings lie far apart.
type quotation struct {
	text    string
	place   int
	isWhole bool
}

// eachQuotation visits each that the imprint has, as often as it has it.
func (p Passages) eachQuotation(imprint io.Reader, tiny map[uint64]string, visit func(quotation)) error {
	quotations, starts, place := map[uint64]quotation{}, map[uint16][]quotation{}, 0
	for hash, text := range tiny {
		quotations[hash] = quotation{text: text, isWhole: true}
	}
	for _, text := range p.texts {
		for rest := text; len(rest) >= ShortestQuoted; rest, place = rest[1:], place+1 {
			var row uint64
			for block := range min(blocksInRow, len(rest)/blockBytes) {
				row = row<<16 | uint64(uint16(xxh3.HashString(rest[block*blockBytes:][:blockBytes])))
			}
			q := quotation{text: rest, place: place}
			starts[startOf(rest)] = append(starts[startOf(rest)], q)
			if len(rest) >= blocksInRow*blockBytes {
				quotations[row] = q
			}
		}
		place += PassageBytes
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
		if q, found := quotations[row]; found {
			visit(q)
		}
		for _, q := range starts[uint16(row>>48)] {
			if width := int(byte(row >> 40)); ShortestQuoted <= width && width <= len(q.text) && shortImprint(q.text[:width]) == row {
				visit(quotation{q.text[:width], q.place, true})
			}
		}
		_, _ = in.Discard(len(hash)) // They are in the buffer.
	}
}

// shortImprint has a hash of the text's start, its length, and a hash of it all.
func shortImprint(text string) uint64 {
	return uint64(startOf(text))<<48 | uint64(len(text))<<40 | xxh3.HashString(text)>>24
}
