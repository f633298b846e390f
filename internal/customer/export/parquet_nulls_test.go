package export

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"capline/internal/base/must"
	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

func TestAFieldThatIsAlwaysEmptyHasATypeThatParquetKnows(t *testing.T) {
	for _, value := range []string{"null", "[]"} {
		var file bytes.Buffer
		must.Get(0, new(Report).Fill(&file, Options{}, Parquet, Source{Fields: []string{"a"}, Each: func(_ *Report, write func(results.Label) error) error {
			return write(results.Label{ID: "1", Label: "ok", State: results.Local, Fields: []function.Field{{Name: "a", Value: json.RawMessage(value)}}})
		}}))
		for _, chunk := range must.Get(parquet.OpenFile(bytes.NewReader(file.Bytes()), int64(file.Len()))).Metadata().RowGroups[0].Columns {
			if kind := chunk.MetaData.Type; kind < format.Boolean || kind > format.FixedLenByteArray {
				t.Errorf("with %s, column %q has the type %d", value, chunk.MetaData.PathInSchema, kind)
			}
		}
	}
}
