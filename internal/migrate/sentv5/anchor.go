package sentv5

// Under another ID a listed text could be at any place of any row, and its core could have any width. So it has an anchor,
// which has one of a few widths and tells where the core would start. It also has a heart, which is the core without a prompt
// or a stamp whose numbers differ from row to row.

// An anchor is 32 bits of a stretch's hash, above 16 for its place in the core and 16 for that in the heart. Zero is none.
type anchor uint64

const anchorHash = 0xffff_ffff << 32

func (a anchor) inCore() int  { return int(a >> 16 & widthMask) }
func (a anchor) inHeart() int { return int(a & widthMask) }

var anchorWidths = [...]int{4 * leastCore, 2 * leastCore, leastCore}

// anchorWidth is zero for a heart that is too short to be sought.
func anchorWidth(heart int) int {
	for _, width := range anchorWidths {
		if heart >= width {
			return width
		}
	}
	return 0
}

// heart returns where that of a text starts and ends, given where its core does.
func (b *boilerplate) heart(text []byte, core stretch) stretch {
	const farthest = widthMask / 2
	own := b.unshared(text, sharedEndsButNumbers)
	heart := stretch{max(own.start, core.start), min(own.end, core.end)}
	if heart.start >= heart.end || heart.start-core.start > farthest || heart.width()-countDigits(heart.of(text)) < leastCore {
		return core
	}
	return heart
}

// sharedEndsButNumbers is sharedEnds, in bytes of a, where any number is like any other.
func sharedEndsButNumbers(a, b []byte) (head, tail int) {
	count := func(at func([]byte, int) byte) (i int) {
		for j := 0; i < len(a) && j < len(b); {
			if !isDigit(at(a, i)) || !isDigit(at(b, j)) {
				if at(a, i) != at(b, j) {
					break
				}
				i, j = i+1, j+1
				continue
			}
			for i < len(a) && isDigit(at(a, i)) {
				i++
			}
			for j < len(b) && isDigit(at(b, j)) {
				j++
			}
		}
		return i
	}
	return count(func(text []byte, i int) byte { return text[i] }), count(func(text []byte, i int) byte { return text[len(text)-1-i] })
}
