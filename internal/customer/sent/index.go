package sent

import (
	"cmp"
	"context"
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

// isByID reports whether the ID stands in for the text.
func (m fingerprint) isByID() bool { return uint32(m.text) == m.id }

func (m fingerprint) appendTo(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, m.text), m.id)
}

// An Index is an input, sorted for comparing with lists. It takes 17 bytes a document, however many lists there are,
// and 16 more for each other form of a text while it is compared with those of earlier releases or other encodings.
type Index struct {
	digests iter.Seq[intake.Digest]
	earlier iter.Seq2[intake.Texts, error]
	// files is zero unless the input was read from files.
	files Files
	// The rest is for the kind of list that was last asked for.
	kind         kind
	fingerprints []fingerprint
	set          ident.Hash
	likeness     []Likeness
	// guesses are keyed and sorted, for each kind that has needed them.
	guesses map[kind][]intake.Guess
}

// Lists of one kind have the same fingerprint for the same document.
type kind struct {
	key  api.Secret
	byID bool
	// exact lists have a text under whatever line ends it was read with.
	exact bool
	// encoding counts only if it differs from the input's.
	encoding string
}

func (e Entry) kind() kind {
	return kind{e.Key, e.ByID, e.Version <= exactVersion && !e.ByID, e.Encoding}
}

// keyer returns what makes the parts of a fingerprint.
func (k kind) keyer() func(part byte, value uint64) uint64 {
	mac, buffer := hmac.New(sha256.New, k.key[:]), make([]byte, 0, sha256.Size)
	return func(part byte, value uint64) uint64 {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append(buffer, part), value))
		return binary.BigEndian.Uint64(mac.Sum(buffer))
	}
}

// Files tell how an input was read, and what its texts would be under another encoding.
type Files struct {
	Encoding   string
	TextsUnder func(encoding string) iter.Seq2[intake.Texts, error]
	// Recoded is intake's, for some rows in order.
	Recoded func(rows []uint32, encoding string, had func(text uint64) bool) iter.Seq2[intake.Texts, error]
	// RecodedAs, Guesses and IsGarbled are intake's too.
	RecodedAs func(rows []uint32, encoding string, charsets []intake.Charset, had func(text uint64) bool) iter.Seq2[intake.Texts, error]
	Guesses   func(encoding string) ([]intake.Guess, error)
	IsGarbled func() bool
}

// FilesOf is for the rows that only takes.
func FilesOf(ctx context.Context, in *intake.Input, only func(row uint32) bool) Files {
	among := func(rows []uint32) func(row uint32) bool {
		isAsked, taken := make([]bool, in.Rows()), uint32(0)
		for row := range in.Rows() {
			if only(row) {
				_, isAsked[row] = slices.BinarySearch(rows, taken)
				taken++
			}
		}
		return func(row uint32) bool { return isAsked[row] }
	}
	return Files{
		Encoding:   in.Encoding(),
		IsGarbled:  in.IsGarbled,
		TextsUnder: func(encoding string) iter.Seq2[intake.Texts, error] { return in.TextsUnder(ctx, only, encoding) },
		Guesses:    func(encoding string) ([]intake.Guess, error) { return in.Guesses(ctx, only, encoding) },
		Recoded: func(rows []uint32, encoding string, had func(uint64) bool) iter.Seq2[intake.Texts, error] {
			return in.Recoded(ctx, among(rows), encoding, had)
		},
		RecodedAs: func(rows []uint32, encoding string, charsets []intake.Charset, had func(uint64) bool) iter.Seq2[intake.Texts, error] {
			return in.RecodedAs(ctx, among(rows), encoding, charsets, had)
		},
	}
}

// From returns x, which is yet unused, once it knows its files.
func (x *Index) From(files Files) *Index {
	x.files = files
	return x
}

// otherForms is nil if lists of a kind have each text just as the input has it.
func (x *Index) otherForms(k kind) iter.Seq2[intake.Texts, error] {
	if k.exact {
		return x.earlier
	} else if !k.byID && x.files.TextsUnder != nil && k.encoding != x.files.Encoding {
		return x.files.TextsUnder(k.encoding)
	}
	return nil
}

// NewIndex does not read the digests yet, and may read them more than once. earlier has the same documents in the same
// order, and is read only for a list of an earlier release.
func NewIndex(digests iter.Seq[intake.Digest], earlier iter.Seq2[intake.Texts, error]) *Index {
	return &Index{digests: digests, earlier: earlier, guesses: map[kind][]intake.Guess{}}
}

// sortFor knows a digest with no text by its ID, so that one blank document does not stand for all.
func (x *Index) sortFor(k kind) error {
	if x.fingerprints != nil && x.kind == k {
		return nil
	}
	if x.fingerprints == nil {
		rows := 0
		for range x.digests {
			rows++
		}
		x.fingerprints, x.likeness = make([]fingerprint, 0, rows), make([]Likeness, rows)
	}
	keyed, buffer := k.keyer(), make([]byte, 0, fingerprintBytes)
	all := x.fingerprints[:0]
	x.fingerprints = nil // until they are whole
	for digest := range x.digests {
		id := keyed('i', digest.ID)
		m := fingerprint{id, uint32(id), uint32(len(all))}
		if digest.Text != 0 && !k.byID {
			m.text = keyed('t', digest.Text)
		}
		all = append(all, m)
	}
	rows := len(all)
	if others := x.otherForms(k); others != nil {
		row := 0
		for texts, err := range others {
			if err != nil {
				return err
			}
			forms := []uint64{all[row].text}
			for i, text := range texts {
				if text == 0 {
					continue
				} else if text = keyed('t', text); i == 0 {
					all[row].text = text
				}
				if !slices.Contains(forms, text) {
					forms = append(forms, text)
				}
			}
			for _, text := range forms {
				if text != all[row].text {
					if len(all) == cap(all) { // It grows once where all texts have as many forms.
						all = append(make([]fingerprint, 0, len(all)+max((rows-row)*min(len(forms)-1, 2), len(all)/8)+intake.MostSearched), all...)
					}
					all = append(all, fingerprint{text, all[row].id, all[row].row})
				}
			}
			row++
		}
	}
	slices.SortFunc(all[:rows], fingerprint.compare)
	whole := sha256.New()
	for _, m := range all[:rows] {
		whole.Write(m.appendTo(buffer))
	}
	whole.Sum(x.set[:0])
	if x.kind, x.fingerprints = k, all; len(all) > rows {
		slices.SortFunc(x.fingerprints, fingerprint.compare)
	}
	return nil
}

// A Likeness is how a document relates to those of a job.
type Likeness uint8

// The likenesses, from least to most.
const (
	New Likeness = iota
	// Namesake has the ID of a document whose text is not known.
	Namesake
	// Copy is a text that the job has under another ID, or may have with other bytes.
	Copy
	// Kept has a row in the job, and stayed on the customer's machine.
	Kept
	Same
)

// A Match is how an input relates to one list.
type Match struct {
	List
	// Likeness has each row's, and lasts until the Index is next used. Known counts the rows that are not New.
	Likeness []Likeness
	Known    int
	// Withheld are the rows whose texts the job kept on the customer's machine, under any ID.
	Withheld []uint32
	// SameSet tells that the job was given just these documents.
	SameSet bool
	// Related tells that the job has one of these texts under its ID, or has nothing but documents of this input.
	Related bool
	// Namesakes counts the new texts that have the ID of one that an earlier release sent.
	Namesakes int
}

// Compare goes through a list once. It is quickest if lists of one kind follow each other.
func (x *Index) Compare(l List) (Match, error) {
	if err := x.sortFor(l.kind()); err != nil {
		return Match{}, err
	}
	clear(x.likeness)
	m := Match{List: l, Likeness: x.likeness, SameSet: l.Set == x.set}
	mark := func(row uint32, like Likeness) {
		if m.Likeness[row] == New {
			m.Known++
		}
		m.Likeness[row] = max(m.Likeness[row], like)
	}
	same := [...]Likeness{Send: Same, Keep: Kept}
	if l.ByID {
		same[Send] = Namesake
	}
	// Both are sorted. One cursor matches texts, and the other texts with their IDs.
	byText, whole, section, matched := x.fingerprints, x.fingerprints, Send, 0
	// missed has the IDs under which an exact list has texts that the input lacks.
	var missed []uint32
	isSearched := func(row uint32) bool { return intake.IsSearched(int(row), len(x.likeness)) }
	texts, searched := 0, 0 // that matched. Blank documents match in any matter that is numbered alike.
	isExact := l.kind().exact
	// lacking has all that the input lacks, by its fate, if either was read under a legacy encoding.
	var lacking [Leave][]fingerprint
	mayBeRecoded := !isExact && !l.ByID && x.files.Recoded != nil && l.Encoding+x.files.Encoding != ""
	// unseen has the IDs of what a program kept before it had shown the texts. Only its lists have no request.
	var unseen []uint32
	err := l.eachChunk(func(fate Fate, chunk []byte) {
		if fate != section {
			byText, whole, section = x.fingerprints, x.fingerprints, fate
		}
		for ; len(chunk) > 0; chunk = chunk[fingerprintBytes:] {
			sent := fingerprint{text: binary.BigEndian.Uint64(chunk), id: binary.BigEndian.Uint32(chunk[8:])}
			for len(byText) > 0 && byText[0].text < sent.text {
				byText = byText[1:]
			}
			if len(byText) > 0 && byText[0].text == sent.text {
				whole = byText
			}
			for ; len(byText) > 0 && byText[0].text == sent.text; byText = byText[1:] {
				if mark(byText[0].row, min(Copy, same[fate])); fate == Keep && !byText[0].isByID() {
					m.Withheld = append(m.Withheld, byText[0].row)
				}
			}
			before := matched
			for ; len(whole) > 0 && whole[0].text == sent.text && whole[0].id <= sent.id; whole = whole[1:] {
				if whole[0].id == sent.id {
					mark(whole[0].row, same[fate])
					m.Related, matched = m.Related || !whole[0].isByID(), matched+1
					if !whole[0].isByID() {
						if texts++; isSearched(whole[0].row) {
							searched++
						}
					}
				}
			}
			if isExact && matched == before && !sent.isByID() {
				missed = append(missed, sent.id)
			} else if mayBeRecoded && matched == before && !sent.isByID() {
				lacking[fate] = append(lacking[fate], sent)
			} else if fate == Keep && sent.isByID() && !l.ByID && l.Request == (ident.Hash{}) {
				unseen = append(unseen, sent.id)
			}
		}
	})
	if err == nil && mayBeRecoded {
		var garbled [Leave][]uint32
		know := func(row uint32, fate Fate, like Likeness) {
			if mark(row, like); fate == Keep {
				m.Withheld = append(m.Withheld, row)
			}
		}
		var namesakes int
		namesakes, err = x.findRecoded(l.kind(), lacking, func(row uint32, fate Fate, isSure bool) {
			if m.Related = m.Related || isSure; isSure {
				know(row, fate, same[fate])
			} else {
				garbled[fate] = append(garbled[fate], row)
			}
		})
		if err == nil && m.Known < len(m.Likeness) {
			err = x.findGuessed(l.kind(), lacking, func(row uint32, fate Fate, hasItsID bool) {
				if m.Related = m.Related || hasItsID; hasItsID {
					know(row, fate, same[fate])
				} else {
					know(row, fate, Copy)
				}
			})
		}
		// Any row of the job's that can be told shows that they are related. If most cannot, nothing shows that they are not.
		isUntold := 2*(len(garbled[Send])+len(garbled[Keep])) > namesakes && x.files.IsGarbled()
		for fate, rows := range garbled {
			for i := 0; (m.Related || isUntold) && i < len(rows); i++ { // Otherwise they may be of another matter that is numbered alike.
				know(rows[i], Fate(fate), Copy)
			}
		}
	}
	// An earlier release knew a text only by its exact bytes, which no other form need give back. So its ID stands for
	// it, if a good part of the IDs that the two share have the same text. Those of another matter have hardly any.
	// The sample in which far more forms were tried can show that too, if chance cannot.
	const part, fewest = 10, 3
	if len(missed) > 0 {
		rows := x.newRowsWith(missed)
		m.Namesakes = len(rows)
		unfound := slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return !isSearched(row) })
		if m.Related && (len(rows) <= part*texts || searched >= fewest && len(unfound) <= part*searched) {
			for _, row := range rows {
				mark(row, Copy)
			}
		}
	}
	if m.Related && len(unseen) > 0 { // They may have changed, so they get rows of their own.
		for _, row := range x.newRowsWith(unseen) {
			mark(row, Copy)
			m.Withheld = append(m.Withheld, row)
		}
	}
	// Another matter may have a blank document under the same number.
	if m.Related = m.Related || m.SameSet || matched >= l.Documents+l.Kept; !m.Related && !l.ByID {
		for _, f := range x.fingerprints {
			if f.isByID() && m.Likeness[f.row] != New {
				m.Likeness[f.row], m.Known = New, m.Known-1
			}
		}
	}
	return m, err
}

// newRowsWith returns the rows with a text that is new so far, and one of some IDs.
func (x *Index) newRowsWith(ids []uint32) (rows []uint32) {
	slices.Sort(ids)
	for _, f := range x.fingerprints {
		if _, found := slices.BinarySearch(ids, f.id); found && !f.isByID() && x.likeness[f.row] == New {
			rows = append(rows, f.row)
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}
