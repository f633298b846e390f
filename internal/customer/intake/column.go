package intake

const chunkRows = 1 << 12

// column is a list with one value for each document. It grows by chunks, where
// append would hold millions of values twice while it copied them.
type column[T any] struct {
	chunks []*[chunkRows]T
	length uint32
}

func (c *column[T]) add(value T) {
	if c.length%chunkRows == 0 {
		c.chunks = append(c.chunks, new([chunkRows]T))
	}
	*c.at(c.length) = value
	c.length++
}

func (c *column[T]) at(row uint32) *T { return &c.chunks[row/chunkRows][row%chunkRows] }
