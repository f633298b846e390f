package intake

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// An object of attachments may be keyed by IDs of digits alone, or of letters alone. Places in a list and names of fields look
// the same, but several rows have them, where an attachment has one parent.

// addPlainKeys notes the keys that listOf passes over, unless they count from the start of a list.
func (r *record) addPlainKeys(column string, value jsontext.Value, isMeasure bool) {
	if value.Kind() != '{' || isMeasure {
		return
	}
	var keys []relative
	d := jsontext.NewDecoder(bytes.NewBuffer(value), lenient)
	_, _ = d.ReadToken() // The line has been decoded once, so nothing fails.
	for d.PeekKind() == '"' {
		token, _ := d.ReadToken()
		key := token.String()
		if key == "0" || key == "1" {
			return
		} else if !mayBeAnID(key) && d.PeekKind() != 'n' {
			keys = append(keys, relative{id: nameHash([]byte(key)), column: column, isNumbered: isNumber([]byte(key))})
		}
		_ = d.SkipValue()
	}
	r.plainKeys = append(r.plainKeys, keys...)
}

// keyCounts has how many rows have each of an input's first plain keys. Places and fields are few, so they are among those.
type keyCounts map[uint64]int

func (c keyCounts) count(r *record) {
	const most = 1 << 12
	for _, key := range r.plainKeys {
		if len(c) < most || c[key.id] > 0 {
			c[key.id]++
		}
	}
}

// relativesOf adds a row's plain keys to its relatives, unless another row is known to have one of them.
func (c keyCounts) relativesOf(r *record) []relative {
	if len(r.plainKeys) == 0 || slices.ContainsFunc(r.plainKeys, func(key relative) bool { return c[key.id] > 1 }) {
		return r.relatives
	}
	return slices.Concat(r.relatives, r.plainKeys)
}

// weighNumbered takes keys of digits for relatives if half of them are in their rows' families. Helpdesks number attachments apart.
func (s *scanner) weighNumbered(byID []uint32) {
	var parted []claim
	agreeing := 0
	for i := range s.others.numbered.length {
		c := s.others.numbered.at(i)
		if other, found := s.rowOf(byID, c.id); found && s.family(other) != s.family(c.row) {
			parted = append(parted, *c)
		} else if found && other != c.row {
			agreeing++
		}
	}
	if 2*agreeing >= int(s.others.numbered.length) {
		for _, c := range parted {
			s.others.relatives.add(c)
		}
	}
}
