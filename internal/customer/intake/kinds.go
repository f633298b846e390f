package intake

// An input may join exports, each with its own columns. Evidence is weighed for each kind of row apart, or the first export would hide the others.

// maxKinds bounds the weighing, since JSON Lines may spell a key differently on every line.
const maxKinds = 64

// A kind is the rows that lie under one header, or that have the same keys for their ID and content.
type kind struct {
	// first are its first rows, and empty its first documents that have no text. Huge ones are left out, since they are no pointers or excerpts.
	first, empty []uint32
}

type kindKey struct {
	section     *header
	id, content string
}

type kinds struct {
	all   []*kind
	byKey map[kindKey]*kind
	// last is the kind of the last row, and nearly always of the next.
	last    *kind
	lastKey kindKey
}

func kindOf(r *record) kindKey {
	if r.section != nil {
		return kindKey{section: r.section}
	}
	return kindKey{id: r.columns[idRole], content: r.columns[textRole] + r.columns[pathRole]}
}

func (k *kinds) add(row uint32, r *record, size int, isEmpty bool) {
	if r.isListed || size >= hugeBytes {
		return
	}
	key, own := kindOf(r), k.last
	if key != k.lastKey {
		own = k.byKey[key]
	}
	if own == nil {
		if len(k.all) == maxKinds {
			return
		} else if k.byKey == nil {
			k.byKey = map[kindKey]*kind{}
		}
		own = new(kind)
		k.all, k.byKey[key] = append(k.all, own), own
	}
	k.last, k.lastKey = own, key
	if isEmpty && len(own.empty) < sampledRows {
		own.empty = append(own.empty, row)
	} else if !isEmpty && len(own.first) < sampledRows {
		own.first = append(own.first, row)
	}
}
