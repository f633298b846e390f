package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
	"capline/internal/customer/intake/parquetrows"
	"capline/internal/customer/results"
	"capline/internal/proto/resultfmt"
)

func rowsOf(schema resultfmt.Schema, names []string, rows ...[]resultfmt.Field) Source {
	return Source{Fields: names, Schema: schema, Each: func(_ *Report, write func(results.Label) error) error {
		for i, fields := range rows {
			must.Get(0, write(results.Label{ID: fmt.Sprint("D", i), Label: "ok", State: results.Local, Fields: fields}))
		}
		return nil
	}}
}

func TestADeclaredTypeHoldsWhateverTheValuesAndLosesNone(t *testing.T) {
	for _, c := range [][3]string{
		{"date", `null`, "DATE"}, {"date", `"1969-12-31"`, "DATE"}, {"date", `"soon"`, "STRING"}, {"number", `3`, "DOUBLE"},
		{"integer", `null`, "INT(64,true)"}, {"integer", `0.5`, "DOUBLE"}, {"texts", `null`, "STRING"}, {"texts", `[]`, "STRING"}, {"boolean", `null`, "BOOLEAN"},
	} {
		var file, got bytes.Buffer
		source := rowsOf(resultfmt.Schema{Types: map[string]string{"a": c[0]}}, []string{"a"}, []resultfmt.Field{{Name: "a", Value: json.RawMessage(c[1])}})
		must.Get(0, new(Report).Fill(&file, Options{}, Parquet, source))
		content := bytes.NewReader(file.Bytes())
		must.Get(must.Get(parquetrows.Open(content, content.Size(), nil)).WriteLines(t.Context(), &got, nil))
		schema := must.Get(parquet.OpenFile(content, content.Size())).Schema()
		if leaf, _ := schema.Lookup(schema.Columns()[3]...); !strings.HasSuffix(got.String(), `"a":`+c[1]+"}\n") || leaf.Node.Type().String() != c[2] {
			t.Errorf("%s as %s has the type %s, and reads back as %s", c[1], c[0], leaf.Node.Type(), &got)
		}
	}
}

func TestAListOfVectorsIsOneInEveryFormatOfText(t *testing.T) {
	source := rowsOf(resultfmt.Schema{Widths: map[string]int{"a": 2}}, []string{"a"}, []resultfmt.Field{{Name: "a", Vector: []float32{1, 2, 3, 4.5}, Width: 2}}, nil)
	for _, format := range []Format{CSV, TSV, DAT, JSONLines} { // The Python tests read Parquet's with Arrow.
		var file bytes.Buffer
		must.Get(0, new(Report).Fill(&file, Options{}, format, source))
		if !strings.Contains(file.String(), "[[1,2],[3,4.5]]") {
			t.Errorf("%s has %s", format, &file)
		}
	}
}

type tableOf map[string][]string

func (t tableOf) Find(id string) ([]string, error)         { return t[id], nil }
func (t tableOf) FindOrParent(id string) ([]string, error) { return t[id], nil }

func TestACarriedColumnAndItsHeadingStayTextInASpreadsheet(t *testing.T) {
	source, report := rowsOf(resultfmt.Schema{}, nil, nil, nil), new(Report)
	source.Table = tableOf{"D0": {"=cmd()"}}
	var file strings.Builder
	must.Get(0, report.Fill(&file, Options{Joined: Joined{Carry: []string{"@Note"}}}, CSV, source))
	if file.String() != "id,label,problem,'@Note\nD0,ok,,'=cmd()\nD1,ok,,\n" || report.Uncarried != 1 {
		t.Errorf("it wrote\n%s and lacks %d", &file, report.Uncarried)
	}
}

func TestALabelThatNearlyAllGotIsPointedOut(t *testing.T) {
	schema := resultfmt.Schema{Choices: []resultfmt.Choice{{Field: "a", Labels: []string{"Yes", "No"}}}}
	for _, c := range []struct{ yes, of, want int }{{293, 300, 1}, {280, 300, 0}, {0, 300, 1}, {5, 5, 0}} {
		var rows [][]resultfmt.Field
		for i := range c.of {
			rows = append(rows, []resultfmt.Field{{Name: "a", Value: json.RawMessage(map[bool]string{true: `"Yes"`, false: `"No"`}[i < c.yes])}})
		}
		report := new(Report)
		must.Get(0, report.Fill(new(bytes.Buffer), Options{}, CSV, rowsOf(schema, []string{"a"}, rows...)))
		if len(report.Lopsided) != c.want || int(report.Fields[0].Counts["Yes"]) != c.yes {
			t.Errorf("of %+v it says %+v and %+v", c, report.Lopsided, report.Fields)
		}
	}
}
