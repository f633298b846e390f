package sentv5

// This is how the releases wrote their lists, which only the tests still do.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"capline/internal/base/must"
)

// written completes the list of a source. Each row has its fate in fates, or else is sent.
func written(t testing.TB, l List, s Source, fates []Fate) List {
	table := must.Get(newTable(t.Context(), s, l.kind()))
	fateOf := func(row uint32) Fate {
		if fates == nil {
			return Send
		}
		return fates[row]
	}
	var records [sketchesPart + 1][Leave + 1][][]byte
	add := func(part int, row uint32, record []byte) {
		records[part][fateOf(row)] = append(records[part][fateOf(row)], record)
	}
	_, sketchBytes := RecordBytes(l.Version)
	for _, f := range table.fingerprints {
		add(fingerprintsPart, f.row, f.appendTo(nil, l.kind().fingerprintBytes()))
	}
	for _, f := range table.forms {
		if l.kind().isSketched() && table.isRecorded(f) {
			add(formsPart, f.row, f.appendTo(nil, 8))
		}
	}
	for _, k := range settled(sketchesOf(t, table, s)) {
		add(sketchesPart, k.row, k.appendTo(nil)[:sketchBytes])
	}
	l.Set, l.Documents, l.Kept = table.set, len(records[fingerprintsPart][Send]), len(records[fingerprintsPart][Keep])
	l.Sketches = [Leave]int{len(records[sketchesPart][Send]), len(records[sketchesPart][Keep])}
	l.Records = func(visit func(Section, []byte)) error {
		for part := range records {
			for fate := range Leave {
				for _, record := range records[part][fate] {
					visit(Section{part, fate}, record)
				}
			}
		}
		return nil
	}
	return l
}

func sketchesOf(t testing.TB, table *table, s Source) (all []sketched) {
	read, l, k := s.Reader(t.Context()), table.kind.letters(), sketcher{boilerplate: table.common}
	for _, ref := range table.sketches {
		l.setBare(must.Get(read(ref.row)).Text)
		all = append(all, k.of(&l, ref.id, ref.row))
	}
	return all
}

// settled takes out the runs and short hearts that several texts chose, which the sample was too small to show.
func settled(all []sketched) []sketched {
	var runs []piece
	for _, k := range all {
		for _, run := range [...]piece{k.sketch[1], k.sketch[2], k.shortHeart()} {
			if run != 0 {
				runs = append(runs, run&^widthMask|k.sketch[0]>>48)
			}
		}
	}
	slices.Sort(runs)
	runs = slices.Compact(runs)
	common, boilerplate := sharedBy(mostSharers+1, runs), sharedBy(longestThread+1, runs)
	for i, k := range all {
		all[i] = k.without(common, boilerplate)
	}
	return all
}

func (s sketched) appendTo(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, s.id)
	for _, p := range s.sketch {
		dst = binary.BigEndian.AppendUint64(dst, uint64(p))
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(s.heart)), uint64(s.anchor))
}

// hint returns the middle of the longest stretch that has no digit and no common phrase. That is the document's own
// even beside a prompt that the core still has, since it holds the row's number or is one of several.
// Form letters that differ only in a number have that, unless it is so short that it may count the rows of another matter too.
func (b *boilerplate) hint(own []byte) []byte {
	const least = 4
	var longest []byte
	for start, at, common := 0, 0, -1; at < len(own); at++ {
		if common < at {
			common = at + b.firstCommon(own[at:])
		}
		if at == common {
			for b.startsCommon(own[at+phraseBytes:]) {
				at += phraseBytes
			}
			start = at + phraseBytes
		} else if isDigit(own[at]) {
			start = max(start, at+1)
		} else if at+1-start > len(longest) {
			longest = own[start : at+1]
		}
	}
	if len(longest) < least {
		if len(own) > phraseBytes || countDigits(own) <= 2*b.rowDigits {
			return nil
		}
		longest = own
	}
	return longest[max(0, len(longest)-shortBytes)/2:][:min(len(longest), shortBytes)]
}

// firstCommon returns where a text's first common phrase starts, or else its length.
func (b *boilerplate) firstCommon(text []byte) int {
	var room [256]byte
	for from := 0; from < len(text) && len(b.phrases) > 0; from += len(room) - phraseBytes + 1 {
		for at, phrase := range b.base.windows(zeroDigits(room[:copy(room[:], text[from:])]), phraseBytes) {
			if b.phrases[phrase] {
				return from + at
			}
		}
	}
	return len(text)
}

// touches reports whether a run starts, ends or has in its middle a common phrase.
func (b *boilerplate) touches(run []byte) bool {
	last := len(run) - phraseBytes
	return b.startsCommon(run) || b.startsCommon(run[last/2:]) || b.startsCommon(run[last:])
}

// isIsland reports whether the run at some place has common text on both sides. It may be no more than a page's stamp within a quotation.
func (b *boilerplate) isIsland(text []byte, at int) bool {
	before, after := at-runBytes, at+runBytes+phraseBytes
	return before >= 0 && after < len(text) && b.startsCommon(text[before:]) && b.startsCommon(text[after:])
}

// A sketcher makes sketches for one goroutine.
type sketcher struct {
	*boilerplate
	candidates []candidate
	// places has where the last runs start, and hasTouched tells that a common one was passed over for them.
	places     [2]int
	hasTouched bool
}

// A candidate is the run with the least hash of those that start near each other.
type candidate struct {
	piece   piece
	at      int
	quoters int32
}

func (k *sketcher) of(l *letters, id, row uint32) sketched {
	core, own := k.core(l)
	s, forRuns := sketched{id: id, row: row}, core
	if l.isCaseless {
		heart := k.heart(l.text, core)
		if s.heart, s.anchor = k.base.pieceOf(heart.of(l.text)), k.anchorOf(heart.of(l.text), heart.start-core.start); heart.width() >= runBytes {
			forRuns = heart
		}
	}
	if s.sketch = k.ofCore(forRuns.of(l.text)); forRuns != core {
		s.sketch[0] = k.base.pieceOf(core.of(l.text))
	}
	if l.isCaseless {
		k.addQuoted(&s.sketch, forRuns.of(l.text), len(l.text))
	}
	if last := &s.sketch[len(s.sketch)-1]; *last == 0 {
		*last = k.base.pieceOf(k.hint(own))
	}
	if l.isCaseless && own == nil && len(k.models) == mostModels && core.width() >= shortestQuoted {
		s.sketch[2] = s.sketch[0]
	}
	return s
}

func (k *sketcher) ofCore(core []byte) (s sketch) {
	if s[0], k.hasTouched = k.base.pieceOf(core), false; len(core) < phraseBytes {
		return s
	}
	width, all := min(runBytes, len(core)), k.candidates[:0]
	least, blockEnd := candidate{piece: math.MaxUint64}, runBytes
	for at, p := range k.base.windows(core, width) {
		if at == blockEnd {
			all, least, blockEnd = append(all, least), candidate{piece: p, at: at}, at+runBytes
		} else if p < least.piece {
			least = candidate{piece: p, at: at}
		}
	}
	k.candidates = append(all, least)
	slices.SortFunc(k.candidates, func(a, b candidate) int { return cmp.Compare(a.piece, b.piece) })
	next, taken := 1, -2*runBytes
	for _, takesIslands := range [...]bool{false, true} {
		for _, c := range k.candidates {
			run := core[c.at : c.at+width]
			// Runs lie apart, so that one edit spoils at most one.
			if next == len(s) || max(c.at-taken, taken-c.at) < 2*runBytes {
				continue
			} else if k.touches(run) || !takesIslands && k.isIsland(core, c.at) {
				k.hasTouched = true
				continue
			}
			// Without its few accents, a run outlasts a wrong encoding too.
			if ascii := appendASCII(make([]byte, 0, runBytes), run); len(ascii) >= max(phraseBytes, 2*width/3) {
				run = ascii
			}
			k.places[next-1] = c.at
			s[next], next, taken = k.base.pieceOf(run), next+1, c.at
		}
	}
	return s
}

// shortHeart is zero unless form letters that differ in their numbers may well share the heart.
func (s sketched) shortHeart() piece {
	if s.heart == s.sketch[0] || s.heart.width() >= runBytes {
		return 0
	}
	return s.heart
}

func (p piece) isAmong(shared []piece) bool {
	_, found := slices.BinarySearch(shared, p&^widthMask)
	return found
}

// quoters counts the texts that share a run. It is zero unless one of them is longer than a text of so many letters, as a reply is.
func (b *boilerplate) quoters(run []byte, letters int) (most int32) {
	for _, at := range [...]int{0, phraseBytes / 2, phraseBytes} {
		phrase := [phraseBytes]byte(run[at:])
		q := b.quotations[b.base.pieceOf(zeroDigits(phrase[:]))]
		if int(q.longest) < letters+runBytes {
			return 0
		}
		most = max(most, q.sharers)
	}
	return most
}

// addQuoted follows ofCore. It puts quoted runs where that found none, or only the place where a stamp or a field meets quoted text.
func (k *sketcher) addQuoted(s *sketch, core []byte, letters int) {
	if !k.hasTouched || len(k.quotations) == 0 || len(core) < runBytes {
		return
	}
	quoted := k.candidates[:0]
	for _, c := range k.candidates {
		if c.quoters = k.quoters(core[c.at:c.at+runBytes], letters); c.quoters > 0 {
			quoted = append(quoted, c)
		}
	}
	if len(quoted) == 0 {
		return
	}
	// What fewest others have is the mail's own part, and not what it quotes in turn.
	slices.SortStableFunc(quoted, func(a, b candidate) int { return cmp.Compare(a.quoters, b.quoters) })
	var runs []piece
	for i, at := range k.places {
		if s[1+i] != 0 && k.countOwn(core[max(0, at-phraseBytes):min(len(core), at+runBytes+phraseBytes)], runBytes) >= runBytes {
			runs = append(runs, s[1+i])
		}
	}
	runs = append(runs, quoted[0].piece.withWidth(quotedWidth))
	if i := slices.IndexFunc(quoted, func(c candidate) bool { return max(c.at-quoted[0].at, quoted[0].at-c.at) >= 2*runBytes }); i >= 0 {
		runs = append(runs, quoted[i].piece.withWidth(quotedWidth))
	} else if s[1] != 0 && s[1] != runs[0] {
		runs = append(runs, s[1])
	}
	s[1], s[2] = 0, 0
	copy(s[1:], runs)
}

// anchorOf keeps clear of common phrases, or else is at the start, so that few texts have one anchor in different places.
func (b *boilerplate) anchorOf(heart []byte, inCore int) anchor {
	const tries, farthest = 4, 1 << 10
	width, at := anchorWidth(len(heart)), 0
	if width == 0 {
		return 0
	}
	for try := range tries {
		if from := min(len(heart)/2, farthest) + try*phraseBytes; from+max(width, phraseBytes) <= len(heart) && !b.startsCommon(heart[from:]) {
			at = from
			break
		}
	}
	return anchor(b.base.pieceOf(heart[at:at+width]))&anchorHash | anchor(inCore+at)<<16 | anchor(at)
}

func (s sketched) without(common, boilerplate []piece) sketched {
	if heart := s.shortHeart(); heart != 0 && heart.isAmong(common) {
		s.heart &= widthMask
	}
	for i, run := range s.sketch[1:] {
		switch {
		case !run.isAmong(common):
		case (run.width() == runBytes || run.isQuoted()) && run != s.sketch[0] && !run.isAmong(boilerplate):
			s.sketch[1+i] = run.withWidth(quotedWidth)
		default:
			s.sketch[1+i] = 0
		}
	}
	return s
}

func (t *table) isRecorded(form fingerprint) bool {
	return !t.kind.isSketched() || form.id != onlySought
}

// dropNamesakes takes the customer's word that the list is of another matter.
func (m *Match) dropNamesakes() {
	m.Withheld = slices.DeleteFunc(m.Withheld, func(row uint32) bool { return m.Likeness[row] == Namesake })
	m.settleNamesakes(New)
}

func (m *Match) settleNamesakes(as Likeness) {
	for row, like := range m.Likeness {
		if like == Namesake {
			m.Likeness[row] = as
		}
	}
	m.count()
}
