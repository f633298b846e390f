package sent

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"capline/internal/customer/intake"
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

// fingerprintsOf sorts the fingerprints of some digests. A digest with no text is known by its ID, so that one blank document
// does not stand for all.
func (b *Book) fingerprintsOf(digests iter.Seq[intake.Digest], expected int) []fingerprint {
	mac, buffer := hmac.New(sha256.New, b.key), make([]byte, 0, sha256.Size)
	keyed := func(kind byte, value uint64) uint64 {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append(buffer, kind), value))
		return binary.BigEndian.Uint64(mac.Sum(buffer))
	}
	fingerprints := make([]fingerprint, 0, expected)
	for digest := range digests {
		id := keyed('i', digest.ID)
		m := fingerprint{id, uint32(id), uint32(len(fingerprints))}
		if digest.Text != 0 {
			m.text = keyed('t', digest.Text)
		}
		fingerprints = append(fingerprints, m)
	}
	slices.SortFunc(fingerprints, fingerprint.compare)
	return fingerprints
}

// An Index is an input, sorted for comparing with a book. It takes 16 bytes a document.
type Index struct {
	book         *Book
	input        *intake.Input
	fingerprints []fingerprint
	// byID is made when it is first needed.
	byID []fingerprint
	// Set is the input's Entry.Set.
	Set ident.Hash
}

// Index prepares an input for comparing.
func (b *Book) Index(in *intake.Input) *Index {
	x := &Index{book: b, input: in}
	x.fingerprints = x.sorted(false)
	digest, encoded := sha256.New(), make([]byte, 0, fingerprintBytes)
	for _, m := range x.fingerprints {
		digest.Write(m.appendTo(encoded))
	}
	digest.Sum(x.Set[:0])
	return x
}

func (x *Index) sorted(byID bool) []fingerprint {
	return x.book.fingerprintsOf(func(yield func(intake.Digest) bool) {
		for row := range x.input.Rows() {
			digest := x.input.Digest(row)
			if byID {
				digest.Text = 0
			}
			if !yield(digest) {
				return
			}
		}
	}, int(x.input.Rows()))
}

// A Likeness is how a document relates to what a job sent.
type Likeness uint8

// The likenesses, from least to most.
const (
	New Likeness = iota
	// Copy is a text that was sent under another ID.
	Copy
	Same
)

// Compare returns the likeness of each of the input's rows to what a job sent, and how many are not New.
func (x *Index) Compare(entry Entry) (likeness []Likeness, known int, err error) {
	fingerprints := x.fingerprints
	if entry.ByID {
		if x.byID == nil {
			x.byID = x.sorted(true)
		}
		fingerprints = x.byID
	}
	likeness = make([]Likeness, len(fingerprints))
	// Both lists are sorted. One cursor matches texts, and the other texts with their IDs.
	byText, whole := fingerprints, fingerprints
	err = x.book.eachFingerprint(entry.Job, func(sent fingerprint) {
		for ; len(byText) > 0 && byText[0].text <= sent.text; byText = byText[1:] {
			if byText[0].text == sent.text {
				likeness[byText[0].row] = Copy
				known++
			}
		}
		for ; len(whole) > 0 && whole[0].compare(sent) <= 0; whole = whole[1:] {
			if whole[0].compare(sent) == 0 {
				likeness[whole[0].row] = Same
			}
		}
	})
	return likeness, known, err
}

// Record enters the rows that isSent takes under a job.
func (x *Index) Record(job ident.Job, request ident.Hash, isSent func(row uint32) bool) error {
	return x.book.add(Entry{Job: job, Set: x.Set, Request: request}, x.fingerprints, isSent)
}

// RecordIDs enters a job of which only the documents' IDs are known.
func (b *Book) RecordIDs(job ident.Job, ids iter.Seq[string]) error {
	fingerprints := b.fingerprintsOf(func(yield func(intake.Digest) bool) {
		for id := range ids {
			if !yield(intake.Digest{ID: intake.DigestOfID([]byte(id))}) {
				return
			}
		}
	}, 0)
	return b.add(Entry{Job: job, ByID: true}, fingerprints, func(uint32) bool { return true })
}
