package sent

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A fingerprint is a document's keyed digests, and its row in the input at hand. Among a billion texts, a new one
// is mistaken for a known one once in 18 billion times. IDs are compared only between equal texts.
type fingerprint struct {
	text    uint64
	id, row uint32
}

func (m fingerprint) compare(other fingerprint) int {
	if m.text != other.text {
		return cmp.Compare(m.text, other.text)
	}
	return cmp.Compare(m.id, other.id)
}

func (m fingerprint) appendTo(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, m.text), m.id)
}

// An Index is an input, sorted for comparing with lists. It takes 17 bytes a document, however many lists there are.
type Index struct {
	digests iter.Seq[intake.Digest]
	// The rest is for the kind of list that was last asked for.
	kind         kind
	fingerprints []fingerprint
	set          ident.Hash
	likeness     []Likeness
}

// Lists of one kind have the same fingerprint for the same document.
type kind struct {
	key  api.Secret
	byID bool
}

func (e Entry) kind() kind { return kind{e.Key, e.ByID} }

// NewIndex does not read the digests yet, and may read them more than once.
func NewIndex(digests iter.Seq[intake.Digest]) *Index { return &Index{digests: digests} }

// sortFor knows a digest with no text by its ID, so that one blank document does not stand for all.
func (x *Index) sortFor(k kind) {
	if x.fingerprints != nil && x.kind == k {
		return
	}
	if x.fingerprints == nil {
		rows := 0
		for range x.digests {
			rows++
		}
		x.fingerprints, x.likeness = make([]fingerprint, 0, rows), make([]Likeness, rows)
	}
	mac, buffer := hmac.New(sha256.New, k.key[:]), make([]byte, 0, sha256.Size)
	keyed := func(part byte, value uint64) uint64 {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append(buffer, part), value))
		return binary.BigEndian.Uint64(mac.Sum(buffer))
	}
	x.kind, x.fingerprints = k, x.fingerprints[:0]
	for digest := range x.digests {
		id := keyed('i', digest.ID)
		m := fingerprint{id, uint32(id), uint32(len(x.fingerprints))}
		if digest.Text != 0 && !k.byID {
			m.text = keyed('t', digest.Text)
		}
		x.fingerprints = append(x.fingerprints, m)
	}
	slices.SortFunc(x.fingerprints, fingerprint.compare)
	whole := sha256.New()
	for _, m := range x.fingerprints {
		whole.Write(m.appendTo(buffer))
	}
	whole.Sum(x.set[:0])
}

// A Likeness is how a document relates to what a job sent.
type Likeness uint8

// The likenesses, from least to most.
const (
	New Likeness = iota
	// Namesake has the ID of a document whose text is not known.
	Namesake
	// Copy is a text that was sent under another ID.
	Copy
	Same
)

// A Match is how an input relates to one list.
type Match struct {
	List
	// Likeness has each row's, and lasts until the Index is next used. Known counts the rows that are not New.
	Likeness []Likeness
	Known    int
	// SameSet tells that the job was given just these documents.
	SameSet bool
}

// Compare goes through a list once. It is quickest if lists of one kind follow each other.
func (x *Index) Compare(l List) (Match, error) {
	x.sortFor(l.kind())
	clear(x.likeness)
	m := Match{List: l, Likeness: x.likeness, SameSet: l.Set == x.set}
	same := Same
	if l.ByID {
		same = Namesake
	}
	// Both are sorted. One cursor matches texts, and the other texts with their IDs.
	byText, whole := x.fingerprints, x.fingerprints
	err := l.eachChunk(func(chunk []byte) {
		for ; len(chunk) > 0; chunk = chunk[fingerprintBytes:] {
			sent := fingerprint{text: binary.BigEndian.Uint64(chunk), id: binary.BigEndian.Uint32(chunk[8:])}
			for len(byText) > 0 && byText[0].text < sent.text {
				byText = byText[1:]
			}
			if len(byText) > 0 && byText[0].text == sent.text {
				whole = byText
			}
			for ; len(byText) > 0 && byText[0].text == sent.text; byText = byText[1:] {
				m.Likeness[byText[0].row] = Copy
				m.Known++
			}
			for ; len(whole) > 0 && whole[0].text == sent.text && whole[0].id <= sent.id; whole = whole[1:] {
				if whole[0].id == sent.id {
					m.Likeness[whole[0].row] = same
				}
			}
		}
	})
	return m, err
}
