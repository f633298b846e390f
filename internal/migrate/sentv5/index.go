package sentv5

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/charmap"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A fingerprint is a document's keyed digests, and its row in the input at hand. Among a billion texts, a new one
// is mistaken for a known one once in 18 billion times. id is compared only between equal texts. It covers the exact
// text as well as the ID, so that a row of a job stands only for what the function saw. Older lists have only 32 bits of it,
// and before casedVersion it covers just the ID.
type fingerprint struct {
	text, id uint64
	row      uint32
}

func (m fingerprint) compare(other fingerprint) int {
	if m.text != other.text {
		return cmp.Compare(m.text, other.text)
	}
	return cmp.Compare(m.id, other.id)
}

// isByID reports whether the ID stands in for the text.
func (m fingerprint) isByID() bool { return m.text == m.id || uint64(uint32(m.text)) == m.id }

func (m fingerprint) appendTo(dst []byte, size int) []byte {
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, m.text), uint32(m.id))
	return binary.BigEndian.AppendUint32(dst, uint32(m.id>>32))[:size]
}

func decodeFingerprint(record []byte) fingerprint {
	f := fingerprint{text: binary.BigEndian.Uint64(record), id: uint64(binary.BigEndian.Uint32(record[8:]))}
	if len(record) == fingerprintBytes {
		f.id |= uint64(binary.BigEndian.Uint32(record[narrowBytes:])) << 32
	}
	return f
}

// Lists of one kind have the same fingerprint for the same document.
type kind struct {
	key      api.Secret
	byID     bool
	version  int
	encoding string
}

func (l List) kind() kind { return kind{l.Key, l.ByID, max(l.Version, exactVersion), l.Encoding} }

// keyer returns what makes the parts of a fingerprint, for one goroutine.
func (k kind) keyer() func(part byte, value uint64) uint64 {
	mac, buffer := hmac.New(sha256.New, k.key[:]), make([]byte, 0, sha256.Size)
	return func(part byte, value uint64) uint64 {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append(buffer, part), value))
		return binary.BigEndian.Uint64(mac.Sum(buffer))
	}
}

func (k kind) letters() letters { return letters{isCaseless: k.version > casedVersion} }
func (k kind) isSketched() bool { return k.version > unsketchedVersion }

func (k kind) fingerprintBytes() int {
	if k.version > casedVersion {
		return fingerprintBytes
	}
	return narrowBytes
}

// narrow returns as much of a fingerprint's id as lists have.
func (k kind) narrow(id uint64) uint64 {
	if k.version > casedVersion {
		return id
	}
	return uint64(uint32(id))
}

func (k kind) roller() roller { return roller(k.keyer()('r', 0)&^7 | 3) }

// An Index is an input, ready for comparing with lists. It reads the input once for each kind of list,
// and takes 37 bytes a document, and 24 for each further form.
type Index struct {
	source   Source
	likeness []Likeness
	// last is the table of the last kind of list.
	last *table
	// found has what a search has shown of each list, until that is compared.
	found map[ident.Job]*[Leave]findings
}

// NewIndex reads nothing yet.
func NewIndex(source Source) *Index {
	return &Index{source: source, found: map[ident.Job]*[Leave]findings{}}
}

// The roles of a blind form. Any other form has both.
const onlyRecorded, onlySought = 1, 2

// A table is all that lists of one kind can know an input by. Each part is sorted.
type table struct {
	kind         kind
	fingerprints []fingerprint
	// forms have their document's id only in a table for exact lists. In one with sketches, a blind form has its role there.
	forms    []fingerprint
	sketches []sketchRef
	common   *boilerplate
	// mayBeMisread tells of each row whether it has bytes beyond ASCII.
	mayBeMisread []bool
	set          ident.Hash
	// recodings are those of a sample of such rows, once an older list has needed them.
	recodings []uint64
	isSampled bool
}

func (t *table) isSought(form fingerprint) bool {
	return !t.kind.isSketched() || form.id != onlyRecorded
}

func (x *Index) tableFor(ctx context.Context, k kind) (_ *table, err error) {
	if x.last == nil || x.last.kind != k {
		x.last = nil // Its memory is needed.
		x.last, err = newTable(ctx, x.source, k)
	}
	return x.last, err
}

func newTable(ctx context.Context, s Source, k kind) (_ *table, err error) {
	t := &table{kind: k, fingerprints: make([]fingerprint, s.Rows), mayBeMisread: make([]bool, s.Rows)}
	if k.isSketched() {
		t.sketches = make([]sketchRef, s.Rows)
		if t.common, err = sampleBoilerplate(ctx, s, k); err != nil {
			return nil, err
		}
	}
	var mu sync.Mutex
	var markers []*marker
	err = s.Each(ctx, func() Visitor {
		mu.Lock()
		defer mu.Unlock()
		markers = append(markers, &marker{table: t, keyed: k.keyer(), letters: k.letters(), former: former{reading: k.letters()}})
		return markers[len(markers)-1].mark
	})
	if err != nil {
		return nil, err
	}
	var sorting sync.WaitGroup
	sorting.Go(func() { t.sketches = sortedByID(t.sketches) })
	sorting.Go(func() {
		shares, bodies := make([][]fingerprint, len(markers)+1), make([][]fingerprint, len(markers))
		for i, m := range markers {
			shares[i], bodies[i], m.bodies = m.forms, m.bodies, nil
		}
		shares[len(markers)] = formsOfRare(slices.Concat(bodies...))
		t.forms = slices.Concat(shares...)
		slices.SortFunc(t.forms, fingerprint.compare)
	})
	t.fingerprints = slices.DeleteFunc(t.fingerprints, func(f fingerprint) bool { return f == fingerprint{} })
	slices.SortFunc(t.fingerprints, fingerprint.compare)
	whole, buffer := sha256.New(), make([]byte, 0, fingerprintBytes)
	for _, m := range t.fingerprints {
		whole.Write(m.appendTo(buffer, k.fingerprintBytes()))
	}
	whole.Sum(t.set[:0])
	sorting.Wait()
	return t, nil
}

// A marker fills in one goroutine's rows of a table.
type marker struct {
	table   *table
	keyed   func(part byte, value uint64) uint64
	forms   []fingerprint
	letters letters
	former  former
	// bodies are the texts without their Bates numbers. Each has the whole text's digest for an id.
	bodies []fingerprint
}

func (m *marker) mark(row uint32, read func(uint32) (Document, error)) error {
	doc, err := read(row)
	if err != nil {
		return err
	}
	t, id, text := m.table, m.keyed('i', doc.ID), plainText(doc.Text)
	f := fingerprint{id, t.kind.narrow(id), row}
	switch {
	case text == 0 && doc.ID == noID: // It has nothing to expose or to be known by.
		return nil
	case text == 0 || t.kind.byID: // The ID stands in, so that one blank document does not stand for all.
	case t.kind.version == exactVersion:
		f.text = m.keyed('t', exactText(doc.Text))
		plain := bytes.ReplaceAll(doc.Text, []byte("\r\n"), []byte("\n"))
		for _, form := range [][]byte{plain, bytes.ReplaceAll(plain, []byte("®"), []byte("\n")), bytes.ReplaceAll(plain, []byte("\n"), []byte("\r\n"))} {
			if !bytes.Equal(form, doc.Text) {
				m.forms = append(m.forms, fingerprint{m.keyed('t', exactText(form)), f.id, row})
			}
		}
	case t.kind.version == unsketchedVersion:
		f.text, t.mayBeMisread[row] = m.keyed('t', text), !isASCII(doc.Text)
		// Such a list may have the text from a cell that was trimmed, or from a file with its last line break.
		trimmed := slices.Clip(bytes.TrimSpace(doc.Text))
		for _, form := range [][]byte{trimmed, append(trimmed, '\n')} {
			if !bytes.Equal(form, doc.Text) {
				m.forms = append(m.forms, fingerprint{text: m.keyed('t', plainText(form)), row: row})
			}
		}
	default:
		// Forms go by the letters in their own case, since another charset has other pairs of cases.
		isCaseless := t.kind.letters().isCaseless
		m.letters.isCaseless = isCaseless && isASCII(doc.Text) && !mayHaveEscapes(doc.Text)
		m.letters.set(doc.Text)
		for _, form := range m.former.of(doc, &m.letters) {
			m.forms = append(m.forms, fingerprint{text: m.keyed('t', form), row: row})
		}
		if m.letters.isCaseless != isCaseless {
			m.letters.isCaseless = true
			m.letters.set(doc.Text)
		}
		f.text, f.id = m.keyed('t', xxh3.Hash(m.letters.text)), t.kind.narrow(id^text)
		m.former.eachBlind(doc, isASCII(doc.Text), func(kind blindKind, blind []byte) { m.markBlind(row, kind, blind) })
		if t.kind.version == casedVersion {
			for _, form := range [...][]byte{bytes.ToLower(m.letters.text), bytes.ToUpper(m.letters.text)} {
				if !bytes.Equal(form, m.letters.text) {
					m.forms = append(m.forms, fingerprint{m.keyed('t', xxh3.Hash(form)), onlySought, row})
				}
			}
		}
		if m.letters.dropSigns(); doc.ID == noID { // It is sought under any ID, so its text may stand in for one.
			id = f.text
		}
		core, _ := t.common.core(&m.letters)
		t.sketches[row] = sketchRef{uint32(id), row, uint16(min(core.width(), widthMask))}
		if m.letters.hadEscapes {
			m.markAsLatin1(row, doc)
			m.markAsSpelled(row, doc)
		}
		if bare := unstamped(doc.Text); isCaseless && len(bare) != len(doc.Text) {
			m.bodies = append(m.bodies, fingerprint{m.keyed('t', m.letters.numberOf(bare)), f.text, row})
		}
	}
	if t.fingerprints[row] = f; !t.kind.byID {
		m.markUnstamped(row, doc)
	}
	return nil
}

// markAsLatin1 gives a text its other readings, since Python writes \xe9 both for a byte and for "é". A few such may spell UTF-8 by chance.
func (m *marker) markAsLatin1(row uint32, doc Document) {
	var digests []uint64
	mark := func(reading []byte) {
		m.letters.setAsSpelled(reading)
		if digest := xxh3.Hash(m.letters.text); !slices.Contains(digests, digest) {
			digests, m.forms = append(digests, digest), append(m.forms, fingerprint{text: m.keyed('t', digest), row: row})
		}
	}
	plain := unescaped(doc.Text)
	if !utf8.Valid(plain) {
		mark(withLatin1(plain))
	}
	if !bytes.Contains(doc.Text, []byte(`\x`)) && !bytes.Contains(doc.Text, []byte(`\X`)) {
		return
	}
	for _, charset := range [...]*charmap.Charmap{charmap.ISO8859_1, charmap.Windows1252} {
		if reading := unescapedIn(charset, doc.Text); !bytes.Equal(reading, plain) {
			mark(reading)
		}
	}
}

// markAsSpelled lets a text be found once its punctuation is spaced or stripped, which leaves the "amp" of "&amp;" as a word.
func (m *marker) markAsSpelled(row uint32, doc Document) {
	m.letters.setAsSpelled(doc.Text)
	spaced := xxh3.Hash(m.letters.text)
	m.letters.dropSigns()
	for _, form := range slices.Compact([]uint64{spaced, xxh3.Hash(m.letters.text)}) {
		if len(m.letters.text) >= leastCore {
			m.forms = append(m.forms, fingerprint{text: m.keyed('t', form), row: row})
		}
	}
}

// markUnstamped lets a stamped text be found where no sketch would find it: in a list that has none, or under another encoding.
func (m *marker) markUnstamped(row uint32, doc Document) {
	k := m.table.kind
	if k.isSketched() && isASCII(doc.Text) {
		return
	}
	seek := func(digest uint64) { m.forms = append(m.forms, fingerprint{m.keyed('t', digest), onlySought, row}) }
	for _, text := range beforeStamping(doc.Text) {
		if !k.isSketched() {
			digest := map[bool]func([]byte) uint64{true: exactText, false: plainText}[k.version == exactVersion]
			seek(digest(text))
			seek(digest(append(text, '\n')))
			continue
		}
		inner := Document{Text: text}
		// The stamp is ASCII, and so takes as many bytes in a legacy charset.
		head := bytes.Index(doc.Text, text)
		if end := len(doc.Saved) - (len(doc.Text) - head - len(text)); head < end {
			inner.Saved = doc.Saved[head:end]
		}
		m.letters.isCaseless = false
		m.letters.set(text)
		for _, form := range m.former.of(inner, &m.letters) {
			seek(form)
		}
	}
}

func exactText(content []byte) uint64 {
	sum := sha256.Sum256(content)
	return binary.BigEndian.Uint64(sum[:])
}

// A sketchRef is all of a sketch that a comparison needs.
type sketchRef struct {
	id, row uint32
	// width is the core's, and zero if the row has no sketch.
	width uint16
}

// sortedByID leaves out the rows with no sketch, and those under an ID that a program has given to so many documents that it names none.
func sortedByID(all []sketchRef) []sketchRef {
	const mostNamesakes = 8
	all = slices.DeleteFunc(all, func(s sketchRef) bool { return s.width == 0 })
	slices.SortFunc(all, func(a, b sketchRef) int { return cmp.Compare(a.id, b.id) })
	sorted := all[:0]
	for n := 0; len(all) > 0; all = all[n:] {
		for n = 1; n < len(all) && all[n].id == all[0].id; {
			n++
		}
		if n <= mostNamesakes {
			sorted = append(sorted, all[:n]...)
		}
	}
	return sorted
}
