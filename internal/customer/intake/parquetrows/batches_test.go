package parquetrows

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
)

func TestBatchesKeepTheRowsOrderAndNameTheFirstFault(t *testing.T) {
	type row struct {
		ID   int64    `json:"id"   parquet:"id"`
		Text string   `json:"text" parquet:"text"`
		Tags []string `json:"tags" parquet:"tags,list"`
		Kind string   `json:"kind" parquet:"kind,dict"`
	}
	r, rows := rand.New(rand.NewPCG(1, 0)), make([]row, 20_000)
	var want []byte
	for i := range rows {
		words := r.IntN(80)
		if i%9000 < 2 {
			words = spellingBytes / 2
		}
		rows[i] = row{int64(i), strings.Repeat(fmt.Sprintln(i%10), words), []string{"", fmt.Sprint(i)}[:r.IntN(3)], fmt.Sprint(r.IntN(50))}
		want = append(append(want, must.Get(json.Marshal(rows[i]))...), '\n')
	}
	lines := func(options ...parquet.WriterOption) ([]byte, int64, error) {
		var file, out bytes.Buffer
		must.Get(0, parquet.Write(&file, rows, options...))
		n, err := must.Get(Open(bytes.NewReader(file.Bytes()), int64(file.Len()), nil)).WriteLines(t.Context(), &out, []string{"text"})
		return out.Bytes(), n, err
	}
	for i, options := range [][]parquet.WriterOption{
		{parquet.MaxRowsPerRowGroup(7000)},
		{parquet.MaxRowsPerRowGroup(90), parquet.Compression(&parquet.Lz4Raw)},
		{parquet.PageBufferSize(200), parquet.DataPageVersion(1), parquet.Compression(&parquet.Snappy)},
	} {
		if got, n, err := lines(options...); err != nil || n != int64(len(want)) || !bytes.Equal(got, want) {
			t.Errorf("in form %d, %d bytes are not the %d of the rows: %v", i, n, len(want), err)
		}
	}
	rows[12_344].Text, rows[14_000].Text = "\xff", "\xff"
	if _, _, err := lines(parquet.MaxRowsPerRowGroup(7000)); err == nil || !strings.Contains(err.Error(), "in row 12345,") {
		t.Errorf("two faulty rows gave %v", err)
	}
}
