package sent

// A cover has what an extracted mail has been counted for. The mail's source repeats its attachments, unless they are encoded,
// so the mail stands for the first attachment that has the same. Otherwise five copies of a text would make it boilerplate.
type cover struct {
	counted []uint32
	// firstRow has, for each of those, the attachment that it stands for, or zero. It is made only for a mail that has some.
	firstRow map[uint32]int
}

func (c *cover) reset() { c.counted, c.firstRow = c.counted[:0], nil }

func (c *cover) add(item uint32) { c.counted = append(c.counted, item) }

// standsFor reports whether an item of the attachment in a row has been counted already.
func (c *cover) standsFor(item uint32, row int) bool {
	if c.firstRow == nil {
		c.firstRow = make(map[uint32]int, len(c.counted))
		for _, counted := range c.counted {
			c.firstRow[counted] = 0
		}
	}
	first, isCounted := c.firstRow[item]
	if isCounted && first == 0 {
		c.firstRow[item], first = row, row
	}
	return isCounted && first == row
}
