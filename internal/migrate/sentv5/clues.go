package sentv5

import (
	"cmp"
	"iter"
	"slices"
)

// A clue is how well a row shows that it has a listed text, under whatever ID.
type clue uint8

const (
	noClue clue = iota
	// quotedClue is a run in a row of about the listed length, and closeQuotedClue is both. These are weighed apart.
	quotedClue
	closeQuotedClue
	// trace is one run of two, which a quotation or a signature may share, or a few words in a short row.
	trace
	// faintClue may be chance in one row, and is none in most of an export.
	faintClue
	// formClue is a text between more numbers than a stamp has, which differ from the listed ones. In several rows it is a form letter.
	formClue
	// runsClue is both runs, in a row of about the listed length. In several such rows they are a standard clause.
	runsClue
	// sureClue counts unless the text is in many different rows, as a disclaimer is that was once a document.
	sureClue
	// mainClue is one that is most of its row. It is no disclaimer if it is that in most rows.
	mainClue
	// wholeClue is a text that the row has nothing of its own beside, or that is too long for boilerplate.
	wholeClue
	// bareClue is one that the row has only its export's prompt and stamp beside.
	bareClue
)

// A find is a clue to a text, by its heart, in a row. Rows that are copies of each other have one bearer.
type find struct {
	text        piece
	bearer, row uint32
	clue        clue
}

func textOf(core, heart piece) piece { return cmp.Or(heart&^widthMask, core) }

// findings are those for the texts of one list and one fate. They leave out the rows that have the exact letters of one that was sent.
type findings struct {
	all, quoted []find
	// changed counts the rows that have come back changed under their own IDs.
	changed int
	// isSecret tells that no owner may read the texts.
	isSecret bool
	exact    *rowSet
}

// finds yields what the last look has shown.
func (r *rowSearch) finds(row uint32) iter.Seq2[*findings, find] {
	return func(yield func(*findings, find) bool) {
		var core stretch
		var bearer uint32
		text, common := r.letters.text, r.table.common
		for number, s := range r.seen {
			w := &r.wanted[number]
			if w.into.exact.has(row) {
				continue
			} else if core.end == 0 {
				core, _ = common.core(&r.letters)
				bearer = uint32(common.base.pieceOf(core.of(text)) >> 32)
			}
			if w.parts[anchorPart] == 0 && !s.has(corePart) { // A run stands in for the anchor.
				for at, p := range common.base.windows(text, w.parts[corePart].width()) {
					if p == w.parts[corePart] {
						r.note(number, corePart, stretch{at, at + p.width()})
					}
				}
			}
			f := find{textOf(w.parts[corePart], w.parts[heartPart]), bearer, row, r.judge(w, r.seen[number], core)}
			first := f.clue
			if first != noClue && !yield(w.into, f) {
				return
			}
			if f.clue = w.clueInThread(s, core); f.clue != noClue && first < runsClue && !yield(w.into, f) {
				return
			}
		}
	}
}

func (r *rowSearch) judge(w *wanted, s sighting, core stretch) clue {
	const longestBoilerplate, stampDigits = 1500, 16
	width := s.width()
	if width == 0 {
		listed := w.parts[corePart].width()
		switch {
		case s.parts&^w.quoted == 0:
			return noClue
		// A quoted run may be a signature that the sample missed, and the other run may lie there too.
		case w.quoted == 0 && s.has(firstRunPart) && s.has(secondRunPart) && 4*max(listed-core.width(), core.width()-listed) <= listed:
			return runsClue
		case s.has(firstRunPart) && (s.has(secondRunPart) || (w.parts[secondRunPart] == 0 || w.quoted != 0) && listed < 4*runBytes):
			return faintClue
		}
		return trace
	}
	text, common := r.letters.text, r.table.common
	beside := common.countOwn(text[:s.start], runBytes) + common.countOwn(text[s.end:], runBytes)
	// Any text may have a few words of another. They tell only if they are much of what the row has between its prompt and its stamp.
	heart := common.heart(text, core)
	further := max(0, s.start-heart.start) + max(0, heart.end-s.end)
	isTelling := width >= runBytes || s.has(corePart) && width >= phraseBytes && further <= 2*width ||
		further <= 2 && (s.has(corePart) && width > shortBytes || width >= 2*runBytes/3)
	switch {
	case isTelling && !s.has(corePart) && countDigits(core.of(text))-countDigits(s.of(text)) > stampDigits:
		return formClue
	case isTelling && further <= 2 && len(text)-width <= runBytes:
		return bareClue
	case isTelling && beside <= shortBytes, width > longestBoilerplate:
		return wholeClue
	case width >= runBytes && further <= width:
		return mainClue
	case isTelling:
		return sureClue
	case beside <= width, width >= phraseBytes:
		return faintClue
	case beside < runBytes:
		return trace
	}
	return noClue
}

// countOwn counts the letters that are no digits and in no common phrase, until there are enough.
func (b *boilerplate) countOwn(text []byte, enough int) (own int) {
	for covered, at := 0, 0; at < len(text) && own < enough; at++ {
		if b.startsCommon(text[at:]) {
			covered = at + phraseBytes
		}
		if at >= covered && !isDigit(text[at]) {
			own++
		}
	}
	return own
}

// weigh returns the finds that count, going by what all rows show: whatever wrapped many texts of an export has
// wrapped the others too. It takes how many texts and rows there are. isNew tells which rows nothing else has explained.
func (f *findings) weigh(listed, rows int, isNew func(row uint32) bool) []find {
	slices.SortFunc(f.all, func(a, b find) int { return cmp.Or(cmp.Compare(a.text, b.text), cmp.Compare(a.bearer, b.bearer)) })
	counted := f.all[:0]
	var texts [bareClue + 1]int
	for rest := f.all; len(rest) > 0; {
		n, bearers, best := 1, 1, noClue
		for ; n < len(rest) && rest[n].text == rest[0].text; n++ {
			if rest[n].bearer != rest[n-1].bearer {
				bearers++
			}
		}
		isCommon, isClause := isBoilerplate(rest[:n], bearers, rows), !f.isSecret && bearersWith(runsClue, rest[:n]) > mostSharers
		for _, one := range rest[:n] {
			if one.clue == formClue && bearers > mostSharers || one.clue == runsClue && isClause && !isCommon {
				one.clue = trace
			} else if one.clue < formClue && bearers > mostSharers || one.clue < wholeClue && isCommon {
				continue
			}
			if counted = append(counted, one); isNew(one.row) {
				best = max(best, one.clue)
			}
		}
		texts[best]++
		rest = rest[n:]
	}
	sure := texts[formClue] + texts[runsClue] + texts[sureClue] + texts[mainClue] + texts[wholeClue] + texts[bareClue]
	if all := sure + texts[faintClue]; sure < leastChanged && (all < leastChanged || 4*all <= min(listed, rows)) {
		counted = slices.DeleteFunc(counted, func(one find) bool { return one.clue < formClue })
	}
	if sure+f.changed >= leastChanged {
		counted = append(counted, f.weighQuoted(quotedClue)...)
	} else if f.isSecret {
		counted = append(counted, f.weighQuoted(closeQuotedClue)...)
	}
	return counted
}

// bearersWith takes finds that are in the order of their bearers.
func bearersWith(c clue, finds []find) (count int) {
	var last uint32
	for _, one := range finds {
		if one.clue == c && (count == 0 || one.bearer != last) {
			count, last = count+1, one.bearer
		}
	}
	return count
}

// longestThread is how many rows may have a text that is no boilerplate.
const longestThread = 32

func mostInThread(rows int) int { return max(mostSharers, min(longestThread, rows/4)) }

// isBoilerplate takes all finds of one text. A mail too is in several rows, in each custodian's copy and in each reply.
func isBoilerplate(finds []find, bearers, rows int) bool {
	main := 0
	for _, one := range finds {
		if one.clue >= mainClue {
			main++
		}
	}
	return bearers > mostInThread(rows) && 2*main <= len(finds)
}
