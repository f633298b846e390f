package jsonrows

import (
	"fmt"
	"slices"
	"testing"

	"capline/internal/base/codec"
	"capline/internal/base/must"
)

type row struct {
	Number int
	Name   string `json:",omitempty"`
}

func TestATableOfAnyLengthReadsBackAndDamageDoesNot(t *testing.T) {
	for _, count := range []int{0, 1, blockRows - 1, blockRows, blockRows + 1, 10 * blockRows} {
		var rows []row
		for i := range count {
			rows = append(rows, row{i, fmt.Sprint(i)[:i%2]})
		}
		data := must.Get(Append(nil, rows))
		if r := codec.NewReader(data); !slices.Equal(Read[row](&r), rows) || r.Done() != nil {
			t.Errorf("%d rows read back otherwise: %v", count, r.Done())
		}
		for at := 0; at < len(data); at += 1 + at/4 {
			damaged := slices.Clone(data)
			damaged[at]++
			for _, bad := range [][]byte{damaged, data[:at]} {
				if r := codec.NewReader(bad); !slices.Equal(Read[row](&r), rows) && r.Done() == nil {
					t.Errorf("damage at byte %d of %d rows gives other rows", at, count)
				}
			}
		}
	}
}
