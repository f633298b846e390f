package intake

import "strings"

// A sample has few of the cells of a column that is seldom filled, and hardly ever two of one family. So the first pass
// counts each column's cells, and all those of a rare one are weighed.

const (
	// mostRareCells bounds the rows that are read again for a column.
	mostRareCells = 10_000
	// maxCounted bounds the columns, since JSON Lines may have new keys on every line.
	maxCounted = 4096
	// maxCountedInner leaves most of that room to outer keys, since an object's keys may be data, such as words.
	maxCountedInner = 256
)

// fillings counts the cells of the columns that have no role.
type fillings map[columnKey]int

// add reports whether the row fills a column that may yet prove rare.
func (f fillings) add(r record) bool {
	outer, inner := f.count(r.section, r.others, maxCounted), f.count(r.section, r.innerOthers, maxCountedInner)
	return outer || inner
}

func (f fillings) count(section *header, names []string, room int) (mayBeRare bool) {
	for _, name := range names {
		key := columnKey{section, name}
		if cells := f[key]; cells > 0 || len(f) < room {
			f[key], mayBeRare = cells+1, mayBeRare || cells < mostRareCells
		}
	}
	return mayBeRare
}

// isRare judges an inner key that was not counted by the outermost one.
func (f fillings) isRare(key columnKey, rows int) bool {
	if f[key] == 0 {
		key.name, _, _ = strings.Cut(key.name, ".")
	}
	return f[key] > 0 && f[key] <= min(mostRareCells, rows/10)
}

func (h *header) filledOthers(cellOf func(column int) []byte) (names []string) {
	for _, i := range h.others {
		if isFilled(cellOf(i)) {
			names = append(names, h.names[i])
		}
	}
	return names
}

// filledWithin returns the inner keys that have a value, under some keys of the line that was just parsed.
func (p *jsonParser) filledWithin(keys []string) (names []string) {
	for _, key := range keys {
		// Taking an object apart copies it.
		if object := p.object[key]; object.Kind() == '{' && len(object) < hugeBytes {
			yieldCells(key, object, func(name string, cell []byte) bool {
				if isFilled(cell) {
					names = append(names, name)
				}
				return true
			})
		}
	}
	return names
}

func isFilled(cell []byte) bool { return string(cell) != "0" && !isPlaceholder(cell) }
