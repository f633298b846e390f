package sent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"regexp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// What no owner may read is known by its passages, since a reply may quote any part of it.
// A passage is passageLetters from each passageStride on, so a row that has any 95 letters of the text has one.
const passageLetters, passageStride = 64, 32

// A passage has the hash of its first run above half of its digest. original is its row, in the input that has it.
type passage struct {
	hash     uint64
	original uint32
}

func (s seed) passage(letters []byte) uint64 {
	return uint64(s.run(letters))<<32 | s.digest(letters[:passageLetters])>>32
}

// passagesAtOnce bounds the memory of a search for them.
const passagesAtOnce = 1 << 21

// eachPassages shows those of some rows, which rise, in portions.
func (s Source) eachPassages(ctx context.Context, common *boilerplate, key seed, rows []uint32, visit func([]passage) error) error {
	var r reading
	var all []passage
	read := s.Reader(ctx)
	for i, row := range rows {
		doc, err := read(row)
		if err != nil {
			return err
		}
		for form := range r.formsOf(doc) {
			r.set(withoutRouting(form))
			r.findBody(common)
			for at := 0; at+passageLetters <= len(r.letters); at += passageStride {
				// A prompt or a footer with a letter or two beside it is in other rows by chance.
				if own := r.bodyWithin(stretch{at, at + passageLetters}); own == 0 || own >= runLetters/2 {
					all = append(all, passage{key.passage(r.letters[at:]), row})
				}
			}
		}
		if len(all) >= passagesAtOnce || i == len(rows)-1 {
			slices.SortStableFunc(all, func(a, b passage) int { return cmp.Compare(a.hash, b.hash) })
			if err := visit(slices.CompactFunc(all, func(a, b passage) bool { return a.hash == b.hash })); err != nil {
				return err
			}
			all = all[:0]
		}
	}
	return nil
}

// holders are the rows that have something, and the digests of their different texts. They are counted only as far as a thread goes.
type holders struct {
	rows  []uint32
	texts []uint64
}

// add reports whether the text is a further one.
func (h *holders) add(row uint32, text uint64) bool {
	if len(h.texts) > longestThread {
		return false
	}
	isNew := !slices.Contains(h.texts, text)
	h.rows = append(h.rows, row)
	if isNew {
		h.texts = append(h.texts, text)
	}
	return isNew
}

// quoters are the rows that have a passage. unmarked counts their different texts that have it before any quotation starts.
type quoters struct {
	holders
	unmarked int
}

// isBoilerplate tells a letterhead or a disclaimer from a mail that replies quote. It takes how many rows the input has.
func (q *quoters) isBoilerplate(rows int) bool {
	return len(q.texts) > mostInThread(rows) && len(q.texts) >= min(mostCopies, rows/2) || len(q.texts) >= mostCopies && q.unmarked > 2
}

// quotersOf returns those of each passage that has any, by its place. It passes over the rows that skip takes.
func (s Source) quotersOf(ctx context.Context, key seed, passages []passage, skip func(row uint32) bool) (map[int]*quoters, error) {
	found := map[int]*quoters{}
	if len(passages) == 0 {
		return found, nil
	}
	starts := newMultimap(len(passages))
	for _, p := range passages {
		starts.add(uint32(p.hash>>32), 1, 1)
	}
	var mu sync.Mutex
	return found, s.each(ctx, func() visitor {
		var r reading
		var head prose
		return func(row uint32, read func(uint32) (Document, error)) error {
			if skip(row) {
				return nil
			}
			doc, err := read(row)
			isUnmarked := map[int]bool{}
			for form := range r.formsOf(doc) {
				r.set(form)
				for at, ownWords := 0, -1; at+passageLetters <= len(r.letters); at++ {
					if !starts.has(key.run(r.letters[at:])) {
						continue
					}
					i, has := slices.BinarySearchFunc(passages, key.passage(r.letters[at:]), func(p passage, hash uint64) int { return cmp.Compare(p.hash, hash) })
					if !has {
						continue
					} else if ownWords < 0 {
						head.set(beforeQuotation(form))
						ownWords = len(head.letters)
					}
					isUnmarked[i] = isUnmarked[i] || at+passageLetters/2 < ownWords
				}
			}
			text := xxh3.Hash(doc.Text)
			mu.Lock()
			defer mu.Unlock()
			for i, is := range isUnmarked {
				if found[i] == nil {
					found[i] = new(quoters)
				}
				if found[i].add(row, text) && is {
					found[i].unmarked++
				}
			}
			return err
		}
	})
}

const longestHeader = 8 << 10

var (
	subject = regexp.MustCompile(`(?im)^subject:.*\n(?:[ \t].*\n)*`)
	// mailHeader is two fields or more, which may follow a prompt.
	mailHeader = regexp.MustCompile(`\A\s*(?:.*\n\s*)??(?:[\pL-]+:.*\n(?:[ \t]+\S.*\n)*){2,}`)
	// introduction is a quoted header's field, a line such as "Ann wrote:", or a line that is marked as quoted.
	introduction = regexp.MustCompile(`(?im)^[ \t>]*(?:subject|to|cc|date|sent|importance|attachments):|(?::|original message ?-+)[ \t\r]*$|^>`)
)

// withoutRouting has only the subject of a header that servers have added to. The sender's other mails have the rest too.
func withoutRouting(text []byte) []byte {
	header := mailHeader.Find(text[:min(len(text), longestHeader)])
	if !bytes.Contains(header, []byte("\nReceived: ")) {
		return text
	}
	return slices.Concat(subject.Find(header), text[len(header):])
}

// beforeQuotation returns a mail up to where it first seems to quote another. It looks only so far, and takes the rest for unquoted.
func beforeQuotation(text []byte) []byte {
	const reach = 8 << 10
	body := len(mailHeader.Find(text[:min(len(text), longestHeader)]))
	if at := introduction.FindIndex(text[body:min(len(text), body+reach)]); at != nil {
		return text[:body+at[0]]
	}
	return text
}

// Holders returns the rows that have the text of one of some others, or quote a passage of it, with that other.
// It goes by the rule that a later batch is held to.
func (s Source) Holders(ctx context.Context, originals []uint32) (map[uint32]uint32, error) {
	holders := map[uint32]uint32{}
	if len(originals) == 0 {
		return holders, nil
	}
	common, err := sampleBoilerplate(ctx, s)
	if err != nil {
		return nil, err
	}
	originals = slices.Sorted(slices.Values(originals))
	found := []findings{{isSecret: true, originals: map[uint32]uint32{}}}
	for _, row := range originals {
		found[0].exact.add(row)
	}
	copies := &search{source: s, common: common, seed: phraseSeed, expected: len(originals) * (ownMarks + evenMarks)}
	err = s.Only(originals).sketchAll(ctx, common, phraseSeed, func(uint32) Fate { return Keep }, func(i uint32, k sketch) error {
		k.id = 0
		return copies.want(ctx, k, originals[i], &found[0])
	})
	if err = cmp.Or(err, copies.run(ctx)); err != nil {
		return nil, err
	}
	export{rows: s.Rows, listed: len(originals), isExact: found[0].exact.has}.weigh(found, func(row uint32, _ int) { holders[row] = found[0].originals[row] })
	return holders, s.eachPassages(ctx, common, phraseSeed, originals, func(passages []passage) error {
		quoted, err := s.quotersOf(ctx, phraseSeed, passages, found[0].exact.has)
		for i, p := range passages {
			if q := quoted[i]; q != nil && !q.isBoilerplate(s.Rows) {
				for _, row := range q.rows {
					if _, isCopy := holders[row]; !isCopy {
						holders[row] = p.original
					}
				}
			}
		}
		return err
	})
}

// writePassages leaves out those that the other rows show to be boilerplate.
func (s Source) writePassages(ctx context.Context, w io.Writer, common *boilerplate, key seed, fateOf func(uint32) Fate) error {
	var kept []uint32
	isKept := func(row uint32) bool { return fateOf(row) == Keep }
	for row := range uint32(s.Rows) {
		if isKept(row) {
			kept = append(kept, row)
		}
	}
	return s.eachPassages(ctx, common, key, kept, func(passages []passage) error {
		quoted, err := s.quotersOf(ctx, key, passages, isKept)
		record := make([]byte, 0, formBytes)
		for i, p := range passages {
			if q := quoted[i]; err == nil && (q == nil || !q.isBoilerplate(s.Rows)) {
				_, err = w.Write(binary.BigEndian.AppendUint64(record, p.hash))
			}
		}
		return err
	})
}

// markQuoters withholds the rows that have a passage of what a list's job kept.
func (x *Index) markQuoters(ctx context.Context, m *Match) (err error) {
	if m.Passages == 0 || m.SameSet {
		return nil
	}
	passages := make([]passage, 0, min(m.Passages, passagesAtOnce))
	seek := func() {
		var quoted map[int]*quoters
		slices.SortFunc(passages, func(a, b passage) int { return cmp.Compare(a.hash, b.hash) })
		// The kept documents' own thread makes no passage boilerplate.
		quoted, err = x.source.quotersOf(ctx, m.kind().seed(), passages, func(row uint32) bool { return m.Likeness[row] >= Kept })
		for _, q := range quoted {
			if !q.isBoilerplate(x.source.Rows) {
				for _, row := range q.rows {
					m.mark(row, Keep, Copy)
				}
			}
		}
		passages = passages[:0]
	}
	unread := m.eachRecord(func(s section, record []byte) {
		if s.part != passagesPart || err != nil {
			return
		}
		if passages = append(passages, passage{hash: binary.BigEndian.Uint64(record)}); len(passages) == cap(passages) {
			seek()
		}
	})
	if err == nil && unread == nil {
		seek()
	}
	return cmp.Or(unread, err)
}
