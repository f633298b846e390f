package validation

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/results"
	"capline/internal/proto/resultfmt"
)

// These are from SciPy 1.17's binomtest(count, of).proportion_ci(method="exact").
func TestIntervalsAreThoseOfSciPy(t *testing.T) {
	for _, want := range []Rate{
		{Count: 0, Of: 1, Low: 0, High: 0.975},
		{Count: 1, Of: 1, Low: 0.025, High: 1},
		{Count: 0, Of: 300, Low: 0, High: 0.0122209746943},
		{Count: 1, Of: 7, Low: 0.0036102968619, High: 0.578723197043},
		{Count: 24, Of: 30, Low: 0.614333489003, High: 0.922864487999},
		{Count: 29, Of: 30, Low: 0.827830544367, High: 0.999156429073},
		{Count: 293, Of: 300, Low: 0.95251743497, High: 0.990568497938},
		{Count: 300, Of: 300, Low: 0.987779025306, High: 1},
		{Count: 3, Of: 2400, Low: 0.000257854271118, High: 0.00364864357566},
		{Count: 41234, Of: 100000, Low: 0.409286602379, High: 0.415398482872},
		{Count: 2, Of: 3000000, Low: 8.0736438817e-08, High: 2.40822712664e-06},
	} {
		if got := RateOf(want.Count, want.Of); math.Abs(got.Low-want.Low) > 1e-9 || math.Abs(got.High-want.High) > 1e-9 {
			t.Errorf("got %+v, not %+v", got, want)
		}
	}
	if none := RateOf(0, 0); none.Value != nil || none.Low != 0 || none.High != 1 {
		t.Errorf("of none it is %+v", none)
	}
}

func schemaOf(labels ...string) resultfmt.Schema {
	return resultfmt.Schema{Choices: []resultfmt.Choice{{Field: "a", Labels: labels, Score: "a_score"}}}
}

// reportOf takes rows such as "Yes 0.9 true": a label, its score and the truth.
func reportOf(schema resultfmt.Schema, o Options, rows ...string) (Report, error) {
	v, err := New(schema, o)
	for i := 0; err == nil && i < len(rows); i++ {
		cells := strings.Split(rows[i], " ")
		fields := []resultfmt.Field{{Name: "a", Value: must.Get(json.Marshal(cells[0]))}, {Name: "a_score", Value: json.RawMessage(cells[1])}}
		err = v.Add(results.Label{Label: cells[0], Fields: fields}, cells[2])
	}
	if err != nil {
		return Report{}, err
	}
	return v.Report()
}

func counts(r Rates) string {
	return fmt.Sprint(r.Recall.Count, r.Recall.Of, r.Precision.Count, r.Precision.Of, r.Elusion.Count, r.Elusion.Of)
}

func TestTheCutoffIsTheHighestThatReachesTheRecall(t *testing.T) {
	rows := []string{"Yes 0.9 TRUE", "Yes 0.8 no", "Yes 0.6 1.0", "No 0.7 y", "No 0.7 0", "No 0.85 Yes", "No 0.9 No", "No 0.95 yes", "No 0.99 n", "Yes 1 ", "Yes 1 NULL", " 0 yes"}
	for recall, want := range map[float64]string{0.2: "0.9 1 5 1 1 4 8", 0.6: "0.3 3 5 3 5 2 4", 0.8: "0.15 4 5 4 6 1 3", 1: "0.05 5 5 5 8 0 1"} {
		r := must.Get(reportOf(schemaOf("Yes", "No"), Options{Recall: recall}, rows...))
		m := r.Labels[0]
		if len(r.Labels) != 1 || r.Documents != 9 || r.Unlabelled != 1 || counts(m.Rates) != "2 5 2 3 3 6" || fmt.Sprint(m.Cutoff.Score, " ", counts(m.Cutoff.Rates)) != want {
			t.Errorf("for %v it is %+v, with %s and the cutoff %v %s", recall, r, counts(m.Rates), m.Cutoff.Score, counts(m.Cutoff.Rates))
		}
	}
	if score := roundDown(0.12345678); score != 0.123456 {
		t.Errorf("it rounds to %v", score)
	}
}

func TestTheTruthMayNameLabelsOrSayYesAndNoOfOne(t *testing.T) {
	three := schemaOf("hot", "warm", "cold")
	each := must.Get(reportOf(three, Options{}, "hot 0.5 Hot", "warm 0.5 hot", "cold 0.5 cold"))
	if len(each.Labels) != 2 || each.Labels[1].Label != "hot" || counts(each.Labels[1].Rates) != "1 2 1 1 1 2" || each.Labels[1].Cutoff != nil {
		t.Errorf("got %+v", each)
	}
	for _, schema := range []resultfmt.Schema{three, {}} {
		rows := []string{"hot 0.5 yes", "warm 0.5 yes", "hot 0.5 no", "cold 0.5 no"}
		if one := must.Get(reportOf(schema, Options{Positive: "HOT"}, rows...)); counts(one.Labels[0].Rates) != "1 2 1 2 1 2" {
			t.Errorf("got %+v", one)
		}
		if _, err := reportOf(schema, Options{}, rows...); !strings.Contains(fmt.Sprint(err), "--positive") {
			t.Errorf("with no label to seek: %v", err)
		}
	}
	for words, o := range map[string]Options{"not among": {Positive: "tepid"}, "only labels": {Field: "b"}, "at most 100%": {Recall: 80}, "no document": {}} {
		if _, err := reportOf(three, o, "hot 0.5 "); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("%+v: %v", o, err)
		}
	}
}
