package intake

import "strings"

// A sample has few of the cells of a column that is seldom filled, and hardly ever two of one family. So the first pass
// counts each column's cells, and all those of a rare one are weighed.

const (
	// mostRareCells bounds the rows that are read again for a column.
	mostRareCells = 10_000
	// maxCounted bounds the columns, since JSON Lines may have new keys on every line.
	maxCounted = 4096
)

// fillings counts the cells of the columns that have no role.
type fillings map[columnKey]int

// add reports whether the row fills a column that may yet prove rare.
func (f fillings) add(r record) (mayBeRare bool) {
	for _, name := range r.others {
		key := columnKey{r.section, name}
		if cells := f[key]; cells > 0 || len(f) < maxCounted {
			f[key], mayBeRare = cells+1, mayBeRare || cells < mostRareCells
		}
	}
	return mayBeRare
}

// isRare judges an inner key by the outermost one.
func (f fillings) isRare(key columnKey, rows int) bool {
	if f[key] == 0 {
		key.name, _, _ = strings.Cut(key.name, ".")
	}
	return f[key] > 0 && f[key] <= min(mostRareCells, rows/10)
}

func (h *header) filledOthers(cellOf func(column int) []byte) (names []string) {
	for _, i := range h.others {
		if cell := cellOf(i); string(cell) != "0" && !isPlaceholder(cell) {
			names = append(names, h.names[i])
		}
	}
	return names
}
