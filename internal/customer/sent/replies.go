package sent

import (
	"bytes"
	"context"
	"maps"
	"regexp"
	"slices"
	"sync"
)

// A reply may quote a mail without its signature, and what several rows share with a mail may as well be its disclaimer.
// Their places tell them apart: a mail opens with its own words, and a reply has those where a quotation starts.
// A letterhead opens the other rows too, and a disclaimer follows their own words with nothing to introduce it.

// openingBytes are about twenty words, which is more than a stock phrase has.
const openingBytes = 2 * runBytes

var (
	// mailHeader is two fields or more, which may follow a prompt.
	mailHeader = regexp.MustCompile(`\A\s*(?:.*\n\s*)??(?:[\pL-]+:.*\n(?:[ \t]+\S.*\n)*){2,}`)
	// introduction is a quoted header's field, a line such as "Ann wrote:", or the first of some lines that are marked as quoted.
	introduction = regexp.MustCompile(`(?im)^[ \t>]*(?:subject|to|cc|date|sent|importance|attachments):.*|(?::|original message ?-+)[ \t\r]*$|^(?:[^>\n].*)?\n>`)
)

// An opening is the start of an original's body. half is the stretch from there to the middle, and end is the last run.
type opening struct {
	original  uint32
	half, end piece
	// replies are the rows that quote it. quoters are their different bodies, and others those of the rest that have it.
	replies         []uint32
	quoters, others []piece
}

// isBoilerplate is true of a banner too, which replies quote with each mail that it opens.
func (o *opening) isBoilerplate(rows int) bool {
	return len(o.others) > mostSharers || len(o.quoters) > mostInThread(rows)
}

// addReplies adds to holders the rows that quote how one of the originals opens.
func (s Source) addReplies(ctx context.Context, originals []uint32, holders map[uint32]uint32) (err error) {
	if len(originals) == 0 {
		return nil
	}
	r := &replySearch{source: s, kind: kind{version: version}, openings: map[piece]*opening{}}
	if r.boilerplate, err = sampleBoilerplate(ctx, s, r.kind, true); err != nil {
		return err
	}
	var isOriginal rowSet
	read, l := s.Reader(ctx), r.kind.letters()
	for _, row := range slices.Sorted(slices.Values(originals)) {
		doc, err := read(row)
		if err != nil {
			return err
		}
		isOriginal.add(row, s.Rows)
		r.want(row, r.bodyOfMail(r.toSketch(doc.Text), &l))
	}
	if len(r.openings) == 0 {
		return nil
	}
	err = s.each(ctx, func() visitor {
		l, scratch := r.kind.letters(), r.kind.letters()
		return func(row uint32, read func(uint32) (Document, error)) error {
			if _, isHolder := holders[row]; isHolder || isOriginal.has(row) {
				return nil
			}
			doc, err := read(row)
			r.look(row, r.toSketch(doc.Text), &l, &scratch)
			return err
		}
	})
	for _, p := range slices.Sorted(maps.Keys(r.openings)) {
		if o := r.openings[p]; !o.isBoilerplate(s.Rows) {
			for _, row := range o.replies {
				holders[row] = o.original
			}
		}
	}
	return err
}

// A replySearch looks for some openings at every place of a row.
type replySearch struct {
	*boilerplate
	source   Source
	kind     kind
	openings map[piece]*opening
	// sieve has the top sieveBits of each one's hash.
	sieve rowSet
	// mu guards what the openings have found.
	mu sync.Mutex
}

const sieveBits = 24

func holeOf(p piece) uint32 { return uint32(p >> (64 - sieveBits)) }

func (r *replySearch) want(row uint32, body []byte) {
	if len(body) < openingBytes {
		return
	}
	if p := r.base.pieceOf(body[:openingBytes]); r.openings[p] == nil {
		r.openings[p] = &opening{original: row, half: r.base.pieceOf(body[:len(body)/2]), end: r.base.pieceOf(body[len(body)-runBytes:])}
		r.sieve.add(holeOf(p), 1<<sieveBits)
	}
}

func (r *replySearch) look(row uint32, text []byte, l, scratch *letters) {
	l.setBare(text)
	firstPlaces := map[piece]int{}
	for at, p := range r.base.windows(l.text, openingBytes) {
		if r.sieve.has(holeOf(p)) && r.openings[p] != nil {
			if _, isSeen := firstPlaces[p]; !isSeen {
				firstPlaces[p] = at
			}
		}
	}
	if len(firstPlaces) == 0 {
		return
	}
	introduced, body := r.introduced(text, scratch), r.bodyOfMail(text, scratch)
	bearer, startsQuoted := r.base.pieceOf(body), bytes.HasPrefix(bytes.TrimSpace(afterHeader(text)), []byte(">"))
	for p, at := range firstPlaces {
		o, rest := r.openings[p], l.text[at:]
		// With no introduction it takes most of the original, and not its end, which is where a disclaimer stands.
		quotes := (startsQuoted || len(rest) < len(body)) &&
			(introduced[p] || r.base.pieceOf(rest[:min(len(rest), o.half.width())]) == o.half && !r.base.has(rest, o.end))
		r.note(o, row, bearer, quotes)
	}
}

func (r *replySearch) note(o *opening, row uint32, bearer piece, quotes bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if o.isBoilerplate(r.source.Rows) {
		return
	}
	bearers := &o.others
	if quotes {
		bearers, o.replies = &o.quoters, append(o.replies, row)
	}
	if !slices.Contains(*bearers, bearer) {
		*bearers = append(*bearers, bearer)
	}
}

// introduced has each stretch that follows an introduction, with at most a greeting between. It writes over l.
func (r *replySearch) introduced(text []byte, l *letters) map[piece]bool {
	const reach = 8 * openingBytes
	all := map[piece]bool{}
	for _, at := range introduction.FindAllIndex(text, -1) {
		l.setBare(text[at[1]:min(len(text), at[1]+reach)])
		for _, p := range r.base.windows(l.text[:min(len(l.text), shortBytes+openingBytes)], openingBytes) {
			all[p] = true
		}
	}
	return all
}

// bodyOfMail returns a text's letters after its header or its export's prompt. It writes over l.
func (b *boilerplate) bodyOfMail(text []byte, l *letters) []byte {
	l.setBare(afterHeader(text))
	core, _ := b.core(l)
	return l.text[core.start:]
}

func afterHeader(text []byte) []byte {
	const longest = 8 << 10
	return text[len(mailHeader.Find(text[:min(len(text), longest)])):]
}
