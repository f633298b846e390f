package sentv5

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"

	"capline/internal/customer/intake"
)

// An older list has one digest for a text, and neither forms nor sketches. So the input's text is turned back into what
// the list may have had. That is costly, so a few rows are tried first. Only an equal digest counts: a wrong guess marks nothing.

// seekOlder runs once the list has been read, with what it missed in the order of their texts.
func (c *comparison) seekOlder(ctx context.Context, source Source) error {
	if len(c.missed[Send])+len(c.missed[Keep]) == 0 {
		return nil
	}
	var err error
	if c.Version == unsketchedVersion {
		err = c.seekRecoded(ctx, source)
	}
	for _, missed := range c.missed {
		slices.SortFunc(missed, func(a, b fingerprint) int { return cmp.Compare(a.id, b.id) })
	}
	if err == nil && c.Version == unsketchedVersion && !c.isRelated {
		c.isRelated, err = c.isWrapped(ctx, source)
	}
	c.countIDs()
	return err
}

// namesakes yields each row that has the ID of a missed document, with that document's fate and text.
func (c *comparison) namesakes(yield func(Fate, fingerprint) bool) {
	for fate, missed := range c.missed {
		for _, f := range c.table.fingerprints {
			i, found := slices.BinarySearchFunc(missed, f.id, func(m fingerprint, id uint64) int { return cmp.Compare(m.id, id) })
			if found && !f.isByID() && !yield(Fate(fate), fingerprint{missed[i].text, f.id, f.row}) {
				return
			}
		}
	}
}

// countIDs lets an ID count by itself. Such a list cannot tell an edited text from another matter's.
func (c *comparison) countIDs() {
	for fate, f := range c.namesakes {
		if c.isRelated {
			c.mark(f.row, fate, Copy)
		} else {
			c.mark(f.row, fate, Namesake)
		}
	}
}

// isWrapped reports whether most of a few namesakes hold their listed text between a prompt and a stamp.
// They come in the order of keyed digests, so the first few are a random choice.
func (c *comparison) isWrapped(ctx context.Context, source Source) (bool, error) {
	const most = 5
	var probes []fingerprint
	for _, f := range c.namesakes {
		if len(probes) == most {
			break
		} else if !slices.ContainsFunc(probes, func(p fingerprint) bool { return p.text == f.text }) { // A placeholder has one vote.
			probes = append(probes, f)
		}
	}
	slices.SortFunc(probes, func(a, b fingerprint) int { return cmp.Compare(a.row, b.row) })
	read, texts := source.Reader(ctx), make([][]byte, len(probes))
	for i, f := range probes {
		doc, err := read(f.row)
		if err != nil {
			return false, err
		}
		texts[i] = bytes.Clone(doc.Text)
	}
	keyed, found := c.table.kind.keyer(), 0
	for i, f := range probes {
		for inner := range innerTexts(texts[i], texts[(i+1)%len(texts)]) {
			if keyed('t', plainText(inner)) == f.text {
				found++
				break
			}
		}
	}
	return 2*found > len(probes), nil
}

func plainText(text []byte) uint64 { return intake.DigestOf(intake.Document{Bytes: text}).Text }

// A cut is how many bytes to take from the start of a text, and from its end.
type cut struct{ head, tail int }

// A part that differs from row to row may take up to reach bytes. One that is the same in two rows ends up to
// slack bytes inside of what they share, since their own texts may begin or end alike too.
const slack, reach = 64, 4 << 10

// innerTexts yields what a text may have been before it was wrapped like the other, the likeliest first.
// A template also tends to trim a text, so each that is cut between words is tried with a last line break too.
func innerTexts(text, other []byte) iter.Seq[[]byte] {
	var shared cut
	shared.head, shared.tail = sharedEnds(zeroDigits(bytes.Clone(text)), zeroDigits(bytes.Clone(other)))
	return func(yield func([]byte) bool) {
		for inner := range cutBy(text, cutsAnywhere(text, shared), 32<<20) {
			if !yield(inner) {
				return
			}
		}
		var untrimmed []byte
		for inner := range cutBy(text, cutsBetweenWords(text, shared), 8<<20) {
			if untrimmed = append(append(untrimmed[:0], inner...), '\n'); !yield(inner) || !yield(untrimmed) {
				return
			}
		}
	}
}

// cutBy yields what each cut leaves of a text, until that has come to about mostBytes.
func cutBy(text []byte, cuts []cut, mostBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		left := max(slack, mostBytes/max(1, len(text)))
		for _, c := range cuts {
			if start, end := c.head, len(text)-c.tail; 0 <= start && start < end && end <= len(text) {
				if left--; left < 0 || !yield(text[start:end]) {
					return
				}
			}
		}
	}
}

// cutsAnywhere has slack at both ends, or else reach at one and no slack at the other.
func cutsAnywhere(text []byte, shared cut) (cuts []cut) {
	for width := range slack {
		for i := range width + 1 {
			cuts = append(cuts, cut{shared.head - i, shared.tail - (width - i)})
		}
	}
	for i := range min(len(text), reach) {
		cuts = append(cuts, cut{i, 0}, cut{0, i}, cut{i, shared.tail}, cut{shared.head, i})
	}
	return cuts
}

// cutsBetweenWords are few enough to have reach at one end together with some slack at the other.
func cutsBetweenWords(text []byte, shared cut) (cuts []cut) {
	const mostFixed = 8
	isInWord := func(i int) bool {
		return 0 <= i && i < len(text) && ('a' <= text[i]|0x20 && text[i]|0x20 <= 'z' || isDigit(text[i]))
	}
	isEdge := func(i int) bool {
		return (i == len(text) || utf8.RuneStart(text[i])) && (!isInWord(i-1) || !isInWord(i))
	}
	heads, tails := []int{0}, []int{0}
	for i := range slack {
		if head := shared.head - i; head > 0 && len(heads) < mostFixed && isEdge(head) {
			heads = append(heads, head)
		}
		if tail := shared.tail - i; tail > 0 && len(tails) < mostFixed && isEdge(len(text)-tail) {
			tails = append(tails, tail)
		}
	}
	pair := func(heads, tails []int) {
		for _, head := range heads {
			for _, tail := range tails {
				if isEdge(head) && isEdge(len(text)-tail) {
					cuts = append(cuts, cut{head, tail})
				}
			}
		}
	}
	pair(heads, tails)
	for i := range min(len(text), reach) {
		pair([]int{i}, tails)
		pair(heads, []int{i})
	}
	return cuts
}

// seekRecoded marks the rows that the list has in another reading, under any ID, if it has one of a sample.
func (c *comparison) seekRecoded(ctx context.Context, source Source) error {
	t := c.table
	has := func(fate Fate, text uint64) bool {
		_, found := slices.BinarySearchFunc(c.missed[fate], text, func(m fingerprint, text uint64) int { return cmp.Compare(m.text, text) })
		return found
	}
	if err := t.sampleRecodings(ctx, source); err != nil {
		return err
	}
	if !slices.ContainsFunc(t.recodings, func(text uint64) bool { return has(Send, text) || has(Keep, text) }) {
		return nil
	}
	var mu sync.Mutex
	return source.Each(ctx, func() Visitor {
		recode := t.kind.recoder()
		return func(row uint32, read func(uint32) (Document, error)) error {
			if !t.mayBeMisread[row] {
				return nil
			}
			doc, err := read(row)
			texts := recode(doc)
			mu.Lock()
			defer mu.Unlock()
			for fate := range Leave {
				if slices.ContainsFunc(texts, func(text uint64) bool { return has(fate, text) }) {
					c.mark(row, fate, Copy)
				}
			}
			return err
		}
	})
}

// sampleRecodings spreads a fixed number of bytes over the rows that may be misread. It does so once for all lists of a kind.
func (t *table) sampleRecodings(ctx context.Context, source Source) error {
	const budget, leastCost, mostCost = 1 << 20, 256, 16 << 10
	if t.isSampled {
		return nil
	}
	var rows []uint32
	for row, may := range t.mayBeMisread {
		if may {
			rows = append(rows, uint32(row))
		}
	}
	read, recode, spent := source.Reader(ctx), t.kind.recoder(), int64(0)
	for i, row := range rows {
		if spent > budget*int64(i)/int64(len(rows)) {
			continue
		}
		doc, err := read(row)
		if err != nil {
			return err
		}
		t.recodings = append(t.recodings, recode(doc)...)
		spent += int64(min(max(len(doc.Text), leastCost), mostCost))
	}
	t.isSampled = true
	return nil
}

// recoder returns what gives one goroutine the keyed digests that a document had, if either this reading of it or the list's was wrong.
func (k kind) recoder() func(Document) []uint64 {
	then, _ := htmlindex.Get(k.encoding) // It is nil for UTF-8, under which nothing else could be read.
	if k.encoding == intake.RawEncoding {
		then = encoding.Nop
	}
	keyed, charsets := k.keyer(), slices.Concat(multiByte, singleByte)
	var f former
	return func(doc Document) (texts []uint64) {
		add := func(text []byte) {
			if !bytes.Equal(text, doc.Text) {
				texts = append(texts, keyed('t', plainText(text)))
			}
		}
		truth, saved := doc.Text, f.savedBytes(doc, isASCII(doc.Text))
		if len(saved) > 1 {
			f.eachReading(saved, charsets, add)
			add(appendDecoded(nil, cmp.Or(then, encoding.Nop).NewDecoder(), saved))
			if utf8.Valid(saved) {
				truth = saved
			}
		}
		if then == nil || utf8.RuneCount(truth) < 2 { // Some charset makes any sign of any other.
			return texts
		}
		for _, charset := range charsets {
			if encoded, err := charset.NewEncoder().Bytes(truth); err == nil {
				add(appendDecoded(nil, then.NewDecoder(), encoded))
			}
		}
		return texts
	}
}
