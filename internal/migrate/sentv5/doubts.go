package sentv5

// older has what a comparison needs where an earlier release's list has too little to be sure by.
type older struct {
	// pairs counts those of a listed document and a row that have a text with many copies. crowded has such rows that matched.
	pairs   uint64
	crowded []uint32
	widths  []widthPair
	// listedWidths counts the listed cores of each width.
	listedWidths map[uint16]int
}

// A widthPair has the width of a row's core, and that of the one that is listed under its ID.
type widthPair struct {
	row         uint32
	own, listed uint16
	fate        Fate
}

func (c *comparison) isCrowded() bool { return c.Version <= casedVersion && c.bearers > mostSharers }

func (c *comparison) notePairs() {
	if c.isCrowded() {
		c.pairs += uint64(c.bearers)
	}
}

func (c *comparison) noteMatch(row uint32) {
	if c.isCrowded() {
		c.crowded = append(c.crowded, row)
	}
}

// doubtNarrowIDs is for so many copies that 32 bits of their IDs may match by chance, once in 4,000 inputs or more often.
// As a Copy a document gets a row, which at worst it has twice.
func (c *comparison) doubtNarrowIDs() {
	const mostPairs = 1 << 20
	// Where the input has all of the list, a match by chance would be one too many.
	if c.pairs > mostPairs && !c.SameSet && c.matched != c.Documents+c.Kept {
		for _, row := range c.crowded {
			c.Likeness[row] = Copy
		}
	}
}

func (c *comparison) noteWidths(fate Fate, listed sketched, own sketchRef) {
	if c.Version == casedVersion {
		c.widths = append(c.widths, widthPair{own.row, own.width, uint16(listed.sketch[0].width()), fate})
	}
}

// weighWidths is for a list that has nothing of a text in another letter case, or without its punctuation, but its length.
// It cannot tell an input from its own if the lengths under its IDs are the same, or rise and fall together.
func (c *comparison) weighWidths() {
	equal, inStep := 0, 0
	for i, w := range c.widths {
		before := c.widths[max(0, i-1)]
		step := int(w.listed) - int(before.listed)
		if miss := int(w.own) - int(before.own) - step; 4*max(miss, -miss) < max(step, -step) {
			inStep++
		}
		if w.own == w.listed {
			equal++
		}
	}
	if all := len(c.widths); 2*equal > all || 2*inStep > all && inStep >= leastChanged {
		for _, w := range c.widths {
			c.mark(w.row, w.fate, Namesake)
		}
	}
}

func (c *comparison) countWidth(listed sketched) {
	if c.Version != casedVersion {
		return
	} else if c.listedWidths == nil {
		c.listedWidths = map[uint16]int{}
	}
	c.listedWidths[uint16(listed.sketch[0].width())]++
}

// weighAllWidths is weighWidths under any IDs. Another matter's lengths differ from the list's by more than
// those of its own two halves do, which are a random choice since they go by keyed IDs.
func (c *comparison) weighAllWidths() {
	const leastSpread = 40
	if c.listedWidths == nil {
		return
	}
	halves, isNew := map[uint16]int{}, 0
	for i, own := range c.table.sketches {
		c.listedWidths[own.width]--
		if halves[own.width] += 1 - 2*(i%2); c.Likeness[own.row] == New {
			isNew++
		}
	}
	distance := func(counts map[uint16]int) (sum int) {
		for _, n := range counts {
			sum += max(n, -n)
		}
		return sum
	}
	if spread := distance(halves); min(spread, len(halves)) < leastSpread || 3*distance(c.listedWidths) > spread || 2*isNew <= len(c.table.sketches) {
		return
	}
	for _, own := range c.table.sketches {
		c.mark(own.row, Send, Namesake)
	}
}
