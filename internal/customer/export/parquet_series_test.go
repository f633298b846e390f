package export

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

// fileAfter writes rows with these values of one field, for a function whose example has another.
func fileAfter(cursor results.Cursor, format Format, example, values string) (schema string, next results.Cursor, _ error) {
	fields := func(value string) []function.Field {
		return []function.Field{{Name: "a", Value: json.RawMessage(value)}}
	}
	_, types := cutTypes(cursor)
	source := Source{
		Fields: []string{"a"}, series: &series{types},
		examples: func(bool) ([]function.Record, error) { return []function.Record{{Fields: fields(example)}}, nil },
		Each: func(report *Report, write func(results.Label) error) error {
			report.News = &results.News{Cursor: "next"}
			for _, value := range strings.Fields(values) {
				if err := write(results.Label{ID: "D1", Label: "ok", State: results.Local, Fields: fields(value)}); err != nil {
					return err
				}
			}
			return nil
		},
	}
	var file bytes.Buffer
	var report Report
	if err := report.Fill(&file, Options{}, format, source); err != nil {
		return "", "", err
	} else if format == Parquet {
		schema = must.Get(parquet.OpenFile(bytes.NewReader(file.Bytes()), int64(file.Len()))).Schema().String()
	}
	return schema, report.Cursor, nil
}

func TestFilesOfOneSeriesHaveTheSameTypes(t *testing.T) {
	for example, files := range map[string][]string{
		`0.5`:   {``, `1`, `null`, `0.25`},
		`1`:     {`0.5`, `2`, ``},
		`"a"`:   {`null`, `"b"`},
		`[0.5]`: {`[]`, `[1]`, `[null]`},
		`true`:  {`1`, `"a"`, `[2]`},
	} {
		first, cursor, err := fileAfter(results.Start, Parquet, example, files[0])
		must.Get(0, err)
		_, cursor, _ = fileAfter(cursor, JSONLines, example, `"other"`)
		for _, values := range files[1:] {
			var schema string
			if schema, cursor, err = fileAfter(cursor, Parquet, example, values); err != nil || schema != first {
				t.Errorf("after %s, the file with %q has %s: %v", first, values, schema, err)
			}
		}
	}
}

func TestAValueThatEarlierFilesCouldNotHoldIsNamed(t *testing.T) {
	for earlier, value := range map[string]string{`1`: `0.5`, `"a"`: `1`, `null`: `true`, `[1]`: `["a"]`, `0.5`: `9007199254740993`} {
		_, cursor, _ := fileAfter(results.Start, Parquet, earlier, earlier)
		if _, _, err := fileAfter(cursor, Parquet, earlier, value); err == nil || !strings.Contains(err.Error(), `"D1" has `+value) {
			t.Errorf("%s after %s gives %v", value, earlier, err)
		}
	}
}
