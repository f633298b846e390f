package export

import (
	"strings"
	"testing"

	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

func TestAStringInAnArrayIsGuardedAndAVectorIsNeverChanged(t *testing.T) {
	row := results.Label{ID: "a", Label: "ok", State: results.Accepted, Fields: []function.Field{
		{Name: "tags", Value: []byte("[\"x;=cmd()\",\"\u009b\"]")},
		{Name: "embedding", Vector: []float32{-1, -2e-8}},
	}}
	source := Source{Fields: []string{"tags", "embedding"}, Each: func(_ *Report, write func(results.Label) error) error { return write(row) }}
	for format, want := range map[Format]string{
		CSV:       "a,ok,,\"[\"\"x;'=cmd()\"\",\"\"\u009b\"\"]\",\"[-1,-2e-08]\"\n",
		JSONLines: `{"id":"a","label":"ok","problem":"","tags":["x;=cmd()","\u009b"],"embedding":[-1,-2e-08]}` + "\n",
	} {
		var out strings.Builder
		if err := new(Report).Fill(&out, Options{}, format, source); err != nil || !strings.HasSuffix(out.String(), want) {
			t.Errorf("as %s: got %q, %v", format, out.String(), err)
		}
	}
}
