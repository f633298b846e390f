package sentv5

import (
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
