package sentv5

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"capline/internal/proto/ident"
)

// A Likeness is how a document relates to those of a job.
type Likeness uint8

// The likenesses, from least to most.
const (
	New Likeness = iota
	// Namesake has the ID or the length of a document in an older list, which cannot tell whether it is that document.
	Namesake
	// Copy is a document that the job has under another ID, or with other bytes.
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
	// Namesakes counts those of them that are known by nothing but their IDs.
	Namesakes int
	// Withheld are the rows that the job kept on the customer's machine, and their copies. A row may repeat.
	Withheld []uint32
	// SameSet tells that the job was given just these documents.
	SameSet bool
}

// Compare is the rule by which a document is known to a list. It is known by
//
//   - its letters, or by one of their further forms, under any ID; or by
//   - a listed text that it holds, under any ID: see judge; or by
//   - its ID, together with a piece of the sketch that the list has under that ID; or by
//   - its ID, if most documents under the list's IDs have such a piece in place of their text: see weighSigns.
//
// It is quickest if lists of one kind follow each other.
func (x *Index) Compare(ctx context.Context, l List) (Match, error) {
	t, err := x.tableFor(ctx, l.kind())
	if err != nil {
		return Match{}, err
	}
	if t.kind.isSketched() {
		if err := x.Seek(ctx, []List{l}); err != nil {
			return Match{}, err
		}
		defer delete(x.found, l.Job)
	}
	x.likeness = append(x.likeness[:0], make([]Likeness, x.source.Rows)...)
	c := &comparison{Match: Match{List: l, Likeness: x.likeness, SameSet: l.Set == t.set}, table: t, section: Section{Part: -1}}
	var unread error
	err = l.Records(func(s Section, record []byte) {
		if unread != nil {
			return
		}
		c.take(s, record)
		if len(c.sought[s.Fate]) >= soughtAtOnce {
			unread = c.seekSketches(ctx, x.source)
		}
	})
	if err = cmp.Or(err, unread); err == nil {
		err = c.seekSketches(ctx, x.source)
	}
	if err != nil {
		return Match{}, err
	}
	c.weighSigns()
	if found := x.found[l.Job]; found != nil && t.kind.isSketched() {
		c.weighFindings(found)
	}
	c.weighWidths()
	c.weighAllWidths()
	c.doubtNarrowIDs()
	if err := c.seekOlder(ctx, x.source); err != nil {
		return Match{}, err
	}
	// Another matter may have a blank document under the same number.
	if !c.isRelated && !c.SameSet && c.matched < l.Documents+l.Kept && !l.ByID {
		for _, f := range t.fingerprints {
			if f.isByID() {
				c.Likeness[f.row] = New
			}
		}
	}
	c.count()
	return c.Match, nil
}

func (m *Match) count() {
	m.Known, m.Namesakes = 0, 0
	for _, like := range m.Likeness {
		if like != New {
			m.Known++
		}
		if like == Namesake {
			m.Namesakes++
		}
	}
}

func (c *comparison) weighFindings(found *[Leave]findings) {
	for fate := range found {
		found[fate].changed, found[fate].isSecret = len(c.signs[fate][sureSign]), Fate(fate) == Keep && !c.KeptOnlyKnown
		found[fate].all = found[fate].weigh(c.Sketches[fate], len(c.Likeness), func(row uint32) bool { return c.Likeness[row] == New })
	}
	for fate := range found {
		for _, f := range found[fate].all {
			c.mark(f.row, Fate(fate), Copy)
		}
	}
}

// soughtAtOnce bounds the memory for another matter that has every ID of the input.
const soughtAtOnce = 1 << 19

// A comparison goes through a list once.
type comparison struct {
	Match
	table *table
	// rest is what the records of the present section have yet to pass of the table, since both are sorted.
	section  Section
	rest     table
	lastText uint64
	// matched counts the list's documents that the input has just as they were. isRelated tells that one of them has a text
	// of its own: a placeholder may have the same ID in any two matters. bearers counts the rows that have lastText.
	matched, bearers int
	isRelated        bool
	// shared counts the rows under the IDs of the list's sketches. signs has those that were sought, by fate and by what was found.
	shared int
	signs  [Leave][sureSign + 1][]uint32
	// sought are the list's sketches, each with the row that has its ID, by the sketched document's fate.
	sought [Leave][]sketched
	// missed has the documents of an older list that the input does not have just as they were.
	missed [Leave][]fingerprint
	older
}

func (c *comparison) mark(row uint32, fate Fate, like Likeness) {
	if c.Likeness[row] = max(c.Likeness[row], like); fate == Keep {
		c.Withheld = append(c.Withheld, row)
	}
}

func (c *comparison) take(s Section, record []byte) {
	if s != c.section {
		c.section, c.rest, c.lastText = s, *c.table, 0
	}
	switch s.Part {
	case fingerprintsPart:
		c.takeFingerprint(s.Fate, decodeFingerprint(record))
	case formsPart:
		c.takeText(s.Fate, binary.BigEndian.Uint64(record))
	case sketchesPart:
		c.takeSketch(s.Fate, decodeSketched(record))
	}
}

// takeText marks the rows that have a text, when the list first names it, and leaves them at the front of c.rest.
func (c *comparison) takeText(fate Fate, text uint64) {
	if text != c.lastText {
		c.bearers = 0
	}
	for _, rest := range [...]*[]fingerprint{&c.rest.fingerprints, &c.rest.forms} {
		for len(*rest) > 0 && (*rest)[0].text < text {
			*rest = (*rest)[1:]
		}
		for i := 0; text != c.lastText && i < len(*rest) && (*rest)[i].text == text; i++ {
			if f := (*rest)[i]; !f.isByID() && (rest != &c.rest.forms || c.table.isSought(f)) {
				c.mark(f.row, fate, Copy)
				c.bearers++
			}
		}
	}
	c.lastText = text
}

func (c *comparison) takeFingerprint(fate Fate, listed fingerprint) {
	c.takeText(fate, listed.text)
	before := c.matched
	c.notePairs()
	for _, rest := range [...]*[]fingerprint{&c.rest.fingerprints, &c.rest.forms} {
		for ; len(*rest) > 0 && (*rest)[0].compare(listed) <= 0; *rest = (*rest)[1:] {
			if f := (*rest)[0]; f.id == listed.id && c.ByID {
				c.mark(f.row, fate, Namesake)
			} else if f.id == listed.id {
				c.Likeness[f.row] = max(c.Likeness[f.row], [...]Likeness{Send: Same, Keep: Kept}[fate])
				c.matched, c.isRelated = c.matched+1, c.isRelated || !f.isByID() && c.bearers <= mostSharers
				c.noteMatch(f.row)
			}
		}
	}
	// A program of an earlier release could keep documents without showing their texts. Only programs' lists have no request.
	hadText := !listed.isByID() || fate == Keep && c.Request == (ident.Hash{})
	if c.matched == before && c.Version <= unsketchedVersion && !c.ByID && hadText {
		c.missed[fate] = append(c.missed[fate], listed)
	}
}

func (c *comparison) takeSketch(fate Fate, listed sketched) {
	c.countWidth(listed)
	rest := &c.rest.sketches
	for len(*rest) > 0 && (*rest)[0].id < listed.id {
		*rest = (*rest)[1:]
	}
	for i := 0; i < len(*rest) && (*rest)[i].id == listed.id; i++ {
		c.shared++
		// A copy of what was sent may hold what was kept as well.
		if listed.row = (*rest)[i].row; c.Likeness[listed.row] == New || fate == Keep && c.Likeness[listed.row] == Copy {
			c.noteWidths(fate, listed, (*rest)[i])
			if c.sought[fate] == nil { // Growing by steps would double the memory.
				c.sought[fate] = make([]sketched, 0, min(c.Sketches[fate], len(*rest), soughtAtOnce))
			}
			c.sought[fate] = append(c.sought[fate], listed)
		}
	}
}

// seekSketches reads again the rows that have the ID of a listed document, and not its text.
func (c *comparison) seekSketches(ctx context.Context, source Source) error {
	for fate, sought := range c.sought {
		if len(sought) == 0 {
			continue
		}
		slices.SortFunc(sought, func(a, b sketched) int { return cmp.Compare(a.row, b.row) })
		base, found := c.table.kind.roller(), make([]sign, len(sought))
		err := source.Each(ctx, func() Visitor {
			l, i := c.table.kind.letters(), 0
			return func(row uint32, read func(uint32) (Document, error)) error {
				for ; i < len(sought) && sought[i].row <= row; i++ {
					if sought[i].row < row {
						continue
					}
					doc, err := read(row)
					if err != nil {
						return err
					}
					l.setBare(doc.Text)
					found[i] = base.finds(sought[i].sketch, &l)
				}
				return nil
			}
		})
		if err != nil {
			return err
		}
		for i, s := range sought {
			c.signs[fate][found[i]] = append(c.signs[fate][found[i]], s.row)
		}
		c.sought[fate] = sought[:0]
	}
	return nil
}

// weighSigns marks the rows that were sought, going by what all of them show.
//
// Whatever changed most texts of an export has changed the others too, and may have left nothing of their sketches.
// A short core is in some texts of any other matter, so it counts only in the same one, or if it is found too often for chance.
func (c *comparison) weighSigns() {
	const chance = 10
	count := func(s sign) int { return len(c.signs[Send][s]) + len(c.signs[Keep][s]) }
	needed, found := sureSign, count(sureSign)+count(shortSign)
	if changed := found + count(hintSign); changed >= leastChanged && 2*changed > c.shared {
		needed = noSign
	} else if c.isRelated || chance*found > c.shared {
		needed = shortSign
	}
	for fate := range c.signs {
		for _, rows := range c.signs[fate][needed:] {
			for _, row := range rows {
				c.mark(row, Fate(fate), Copy)
			}
		}
	}
}
