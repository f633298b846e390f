package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/customer/intake/parquetrows"
	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

func TestAFieldGetsTheTypeThatLosesNothing(t *testing.T) {
	for _, c := range []struct{ values, leaf, readBack string }{
		{`1 null 9007199254740993`, "INT(64,true)", ""},
		{`1 0.5`, "DOUBLE", ""},
		{`true null false`, "BOOLEAN", ""},
		{`"null" null "" "=a\nb"`, "STRING", ""},
		{`[1,null,5] [] null`, "INT(64,true)", ""},
		{`["a"] []`, "STRING", ""},
		{`null null`, "NULL", ""},
		{`[] [null]`, "NULL", ""},
		{``, "NULL", ""},
		{`1 "1" [1]`, "STRING", `"1" "\"1\"" "[1]"`},
		{`0.5 9007199254740993`, "STRING", `"0.5" "9007199254740993"`},
		{`1e999`, "STRING", `"1e999"`},
		{`[[1],{"a":2}]`, "STRING", `["[1]","{\"a\":2}"]`},
	} {
		source := Source{Fields: []string{"a"}, IDType: intake.Int64IDs, Each: func(_ *Report, write func(results.Label) error) error {
			for i, value := range strings.Fields(c.values) {
				must.Get(0, write(results.Label{ID: fmt.Sprint(i), Label: "ok", State: results.Local, Fields: []function.Field{{Name: "a", Value: json.RawMessage(value)}}}))
			}
			return nil
		}}
		var file, got, want bytes.Buffer
		must.Get(0, new(Report).Fill(&file, Options{}, Parquet, source))
		content := bytes.NewReader(file.Bytes())
		must.Get(must.Get(parquetrows.Open(content, content.Size(), nil)).WriteLines(t.Context(), &got, nil))
		if c.readBack == "" {
			c.readBack = c.values
		}
		for i, value := range strings.Fields(c.readBack) {
			fmt.Fprintf(&want, `{"id":%d,"label":"ok","problem":"","a":%s}`+"\n", i, value)
		}
		schema := must.Get(parquet.OpenFile(content, content.Size())).Schema()
		if leaf, _ := schema.Lookup(schema.Columns()[3]...); got.String() != want.String() || leaf.Node.Type().String() != c.leaf {
			t.Errorf("%s has the type %s, and reads back as\n%s", c.values, leaf.Node.Type(), &got)
		}
	}
}
