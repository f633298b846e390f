package export

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/results"
	"capline/internal/worker/function"
)

func sourceOfRows(rows []results.Label) Source {
	return Source{Fields: []string{"text", "embedding"}, FamilyOf: func(row results.Label) string { return row.Label }, Each: func(_ *Report, write func(results.Label) error) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = write(rows[i])
		}
		return err
	}}
}

func rowWith(id, label, text string, vector []float32) results.Label {
	return results.Label{ID: id, Label: label, State: results.Accepted, Fields: []function.Field{{Value: must.Get(json.Marshal(text))}, {Vector: vector}}}
}

func TestManyBatchesGiveWhatEncodingCSVDoesRowByRow(t *testing.T) {
	dice, parts := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "é", " ", "\u2003", ",", "\t", "\"", "\r", "\n", `\.`, "=x"}
	text := func() string { return parts[dice.IntN(len(parts))] + parts[dice.IntN(len(parts))] }
	rows := make([]results.Label, 20*batchBytes/rowBytes)
	for i := range rows {
		if rows[i] = rowWith(fmt.Sprint(text(), i), text(), text(), []float32{-0.25, 0.1, 3e-9}[:dice.IntN(4)]); i%9 == 0 {
			rows[i].State, rows[i].Fields = results.Pending, nil
		}
	}
	for _, format := range []Format{CSV, TSV} {
		var got, want strings.Builder
		var report Report
		table, sheet := csv.NewWriter(&want), Sheet{}
		table.Comma = map[Format]rune{CSV: ',', TSV: '\t'}[format]
		all := [][]string{{"id", "label", "problem", "text", "embedding", WithFamily}}
		for _, row := range rows {
			cells := []string{row.ID, sheet.cell(row.Label), problemOf(row), "", "", sheet.cell(row.Label)}
			if row.Fields != nil {
				cells[3], cells[4] = sheet.cell(row.Fields[0].Text()), row.Fields[1].Text()
			}
			all = append(all, cells)
		}
		err := errors.Join(table.WriteAll(all), report.Fill(&got, Options{With: []string{WithFamily}, IDs: IDChoice{Exact: true}}, format, sourceOfRows(rows)))
		if err != nil || got.String() != want.String() || report.Guarded != sheet.guarded {
			t.Errorf("as %s there are %d bytes for %d, and %d guarded cells for %d: %v", format, got.Len(), want.Len(), report.Guarded, sheet.guarded, err)
		}
	}
}

func TestAnEndlessSourceStopsAtARefusedFieldOrAFailedWrite(t *testing.T) {
	_, closed := io.Pipe()
	_ = closed.Close()
	for text, want := range map[string]string{"þ": "the row of document", "sound": io.ErrClosedPipe.Error()} {
		source := sourceOfRows(nil)
		source.Each = func(_ *Report, write func(results.Label) error) (err error) {
			for err == nil {
				err = write(rowWith("a", "ok", text, []float32{}))
			}
			return err
		}
		if err := new(Report).Fill(closed, Options{}, DAT, source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("rows with %q gave %v", text, err)
		}
	}
}

func TestAReportsJSONHasOnlyDocumentedKeys(t *testing.T) {
	var keys map[string]any
	must.Get(0, json.Unmarshal(must.Get(json.Marshal(Report{})), &keys))
	if got := slices.Sorted(maps.Keys(keys)); !slices.Equal(got, []string{"documents", "labelled", "problems", "summary"}) {
		t.Errorf("an empty report has %q", got)
	}
}

func BenchmarkRows(b *testing.B) {
	dice, vector := rand.New(rand.NewPCG(1, 2)), make([]float32, 384)
	for i := range vector {
		vector[i] = float32(dice.NormFloat64() / 20)
	}
	text := strings.Repeat("The parties, having met - and \"agreed\" - sign below.\n", 100)
	for kind, row := range map[string]results.Label{"texts": rowWith("a", "ok", text, []float32{}), "embeddings": rowWith("a", "ok", "", vector)} {
		rows := make([]results.Label, 5000)
		for i := range rows {
			rows[i] = row
		}
		for _, format := range []Format{CSV, TSV, DAT, JSONLines} {
			b.Run(kind+"/"+string(format), func(b *testing.B) {
				b.SetBytes(int64(len(rows) * len(row.Fields[0].Text()+row.Fields[1].Text())))
				for b.Loop() {
					if err := new(Report).Fill(io.Discard, Options{}, format, sourceOfRows(rows)); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
