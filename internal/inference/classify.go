package inference

import (
	"math"

	"capline/internal/proto/included"
)

// A classifier gives the label that the model was trained to give.
type classifier struct {
	headed
	params params
}

func (c classifier) labels() []string { return c.model.Labels }

func (c classifier) columns() []column {
	return scoreColumns("", len(c.model.Labels), c.params.Scores, c.params.Long == inWindows)
}

func (c classifier) given(columns included.Columns) (_ task, err error) {
	c.headed, err = c.under(columns)
	return c, err
}

func (c classifier) merge(windows []answer) answer { return c.params.Wins.winner(c.labels(), windows) }

func (c classifier) run(text string) (a answer) {
	a.tokens, a.truncated = c.tokenize(text)
	a.scores = c.model.Encoder.run(a.tokens)
	a.label = highest(a.scores)
	switch {
	case c.model.Raw || !allFinite(a.scores):
	case c.model.Independent:
		for i, logit := range a.scores {
			a.scores[i] = float32(1 / (1 + math.Exp(-float64(logit))))
		}
	default:
		softmax(a.scores)
	}
	return a
}
