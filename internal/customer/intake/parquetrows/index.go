package parquetrows

import (
	"encoding/json"
	"math"
	"strconv"

	"github.com/parquet-go/parquet-go"
)

// A rangeIndex is a pandas index of evenly spaced integers, which is stored as a note in the footer and not as a column.
// One with a name is often the ID. One with none is left out.
type rangeIndex struct {
	Name              string
	Start, Stop, Step int64
}

func rangeIndexOf(file *parquet.File) (none rangeIndex) {
	var frame struct {
		Indexes []rangeIndex `json:"index_columns"`
	}
	note, _ := file.Lookup("pandas")
	if json.Unmarshal([]byte(note), &frame) != nil || len(frame.Indexes) != 1 { // Any other index is noted as its column's name.
		return none
	}
	index := frame.Indexes[0]
	// A part of a frame keeps the whole frame's note, which pandas too ignores then.
	if math.Ceil(float64(index.Stop-index.Start)/float64(index.Step)) != float64(file.NumRows()) || file.Root().Column(index.Name) != nil {
		return none
	}
	return index
}

// appendTo adds a row's member to an object that has others.
func (r rangeIndex) appendTo(text []byte, row int64) []byte {
	if r.Name == "" {
		return text
	}
	return strconv.AppendInt(append(appendText(append(text, ','), r.Name), ':'), r.Start+row*r.Step, 10)
}
