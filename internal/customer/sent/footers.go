package sent

import (
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// Mail servers attach disclaimers, signatures and cards. Such a footer is boilerplate, as it is in a mail's body, and makes no mail known.
// What no owner may read is never taken for one, however many mails have it attached.

// footers has the digests of the short attachments that many documents of a sample have.
type footers map[uint64]bool

const longestFooter = 2000

// attachments returns those that a document is or has. A mail's first other form is the mail.
func (d Document) attachments() [][]byte {
	if d.IsAttachment {
		return [][]byte{d.Text}
	}
	return d.Others[min(1, len(d.Others)):]
}

func sampleFooters(ctx context.Context, s Source) (footers, error) {
	const mostBytes, mostRows = 32 << 20, 1 << 12
	counts, all := map[uint64]int{}, footers{}
	if !s.HasOthers {
		return all, nil
	}
	return all, s.eachSampled(ctx, mostBytes, mostRows, func(_ int, doc Document) int {
		for _, text := range doc.attachments() {
			if len(text) > longestFooter {
				continue
			}
			digest := xxh3.Hash(text)
			counts[digest]++
			if counts[digest] > mostCopies || counts[digest] > 1 && len(text) < tellingLetters {
				all[digest] = true
			}
		}
		return len(doc.Text)
	})
}

func (f footers) has(text []byte) bool { return len(text) <= longestFooter && f[xxh3.Hash(text)] }

// withoutFooters leaves them out of the documents' Others, and returns the rows that are one.
func (s Source) withoutFooters(ctx context.Context) (_ Source, rows rowSet, hasAny bool, _ error) {
	all, err := sampleFooters(ctx, s)
	if err != nil || len(all) == 0 {
		return s, nil, false, err
	}
	var mu sync.Mutex
	err = s.each(ctx, func() visitor {
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			if doc.IsAttachment && all.has(doc.Text) {
				mu.Lock()
				defer mu.Unlock()
				rows.add(row)
			}
			return err
		}
	})
	bare := s
	bare.Reader = func(ctx context.Context) func(uint32) (Document, error) {
		read := s.Reader(ctx)
		return func(row uint32) (Document, error) {
			doc, err := read(row)
			if len(doc.Others) > 1 {
				doc.Others = slices.Concat(doc.Others[:1], slices.DeleteFunc(slices.Clone(doc.Others[1:]), all.has))
			}
			return doc, err
		}
	}
	return bare, rows, true, err
}

// setFootersAside comes before the index reads anything else.
func (x *Index) setFootersAside(ctx context.Context) error {
	if x.knowsFooters {
		return nil
	}
	source, rows, hasAny, err := x.source.withoutFooters(ctx)
	if err != nil {
		return err
	}
	if hasAny {
		x.withFooters = NewIndex(x.source)
		x.withFooters.knowsFooters = true
	}
	x.source, x.footers, x.knowsFooters = source, rows, true
	return nil
}

// withholdFooters adds the rows that have a footer which the list's job kept.
func (x *Index) withholdFooters(ctx context.Context, m *Match) error {
	if x.withFooters == nil || m.Kept == 0 || m.KeptOnlyKnown {
		return nil
	}
	all, err := x.withFooters.Compare(ctx, m.List)
	for _, row := range all.Withheld {
		m.mark(row, Keep, Copy)
	}
	return err
}

// passOver takes some footers for new, unless they are kept. m.Withheld is in order.
func (m *Match) passOver(footers rowSet) {
	for row := range footers.all {
		if _, isKept := slices.BinarySearch(m.Withheld, row); m.Likeness[row] == Copy && !isKept {
			m.Likeness[row] = New
		}
	}
}
