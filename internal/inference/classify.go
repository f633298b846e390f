package inference

import "math"

// A classifier gives the label that the model was trained to give.
type classifier struct {
	model  *contents
	params params
}

func (c classifier) labels() []string { return c.model.Labels }

func (c classifier) columns() []column { return scoreColumns(len(c.model.Labels), c.params) }

func (c classifier) run(text string) (a answer) {
	a.tokens, a.truncated = c.model.Encoder.tokenize(text)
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
