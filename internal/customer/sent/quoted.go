package sent

import (
	"cmp"
	"slices"
)

// All of a mail that replies quote is common in its input, so it has no run of its own. It has quoted runs in their place.
// A disclaimer or a form letter may give the same, so they count only in an export of which other texts have surely come back changed,
// and only in a row of about the listed length. For a text that no owner may read, both runs are enough by themselves.

// quotedWidth stands in a quoted run's piece for runBytes.
const quotedWidth = 1<<15 | runBytes

func (p piece) isQuoted() bool { return p.width() == quotedWidth }

func (p piece) withWidth(width piece) piece { return p&^widthMask | width }

// A sharing is a phrase that a few texts of the sample have. longest counts the letters of the longest.
type sharing struct{ sharers, longest int32 }

// quotationsIn takes different hashes in order, each with the number of its text in place of a width. Those count from one.
func quotationsIn(tagged []piece, lengths []int) map[piece]sharing {
	all := map[piece]sharing{}
	for n := 0; len(tagged) > 0; tagged = tagged[n:] {
		phrase, longest := tagged[0].withWidth(phraseBytes), 0
		for n = 0; n < len(tagged) && tagged[n].withWidth(phraseBytes) == phrase; n++ {
			longest = max(longest, lengths[tagged[n].width()-1])
		}
		if 1 < n && n <= min(longestThread, len(lengths)/4) {
			all[phrase] = sharing{int32(n), int32(longest)}
		}
	}
	return all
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

// clueInThread is for a row with such a core that may be the text itself, and not a reply to it. Any run may be in its whole thread.
func (w *wanted) clueInThread(s sighting, core stretch) clue {
	listed := w.parts[corePart].width()
	switch off := max(listed-core.width(), core.width()-listed); {
	case s.has(firstRunPart) && s.has(secondRunPart) && off <= listed/8+runBytes:
		return closeQuotedClue
	case (s.has(firstRunPart) || s.has(secondRunPart)) && off <= listed/4+runBytes:
		return quotedClue
	}
	return noClue
}

// weighQuoted returns those of its finds that are at least so good, unless too many different rows have as good a one.
func (f *findings) weighQuoted(least clue) []find {
	type level struct {
		text piece
		clue clue
	}
	bearers := map[level][]uint32{}
	for _, one := range f.quoted {
		for c := quotedClue; c <= one.clue; c++ {
			if all := bearers[level{one.text, c}]; len(all) <= mostSharers && !slices.Contains(all, one.bearer) {
				bearers[level{one.text, c}] = append(all, one.bearer)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(f.quoted), func(one find) bool { return one.clue < least || len(bearers[level{one.text, one.clue}]) > mostSharers })
}
