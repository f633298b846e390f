package inference

import (
	"fmt"
	"math"
	"slices"

	"capline/internal/proto/included"
)

// A prompter asks a language model which label answers a prompt. A label's score is the probability that the answer
// begins with all of its tokens and with no longer label's, as a share of the sum for all labels.
type prompter struct {
	conversation
	params params
	// answers are the tokens of each label, from where they differ.
	answers [][]uint32
	// why asks for a reason.
	why []uint32
}

func newPrompter(model *contents, given params) (*prompter, error) {
	p := &prompter{params: given}
	if err := p.layOut(model, given.System, given.Prompt); err != nil {
		return nil, err
	}
	if err := p.findAnswers(); err != nil {
		return nil, err
	}
	longest := len(slices.MaxFunc(p.answers, func(a, b []uint32) int { return len(a) - len(b) }))
	if given.Reason {
		p.why = p.encode(p.Chat.AfterAnswer + whyQuestion + p.Chat.BeforeAnswer + because)
		longest += len(p.why) + reasonTokens
	}
	return p, p.prepare(longest)
}

// findAnswers tokenizes each label where it will stand, since it may join the white space before it.
func (p *prompter) findAnswers() error {
	after := p.after + p.Chat.BeforeAnswer
	p.ending, p.closing = p.Chat.BeforeAnswer+p.params.Labels[0], p.encode(after)
	var wholes [][]uint32
	for _, label := range p.params.Labels {
		whole := p.encode(after + label)
		p.closing, wholes = p.closing[:sharedLength(p.closing, whole)], append(wholes, whole)
	}
	p.firstAnswer = len(wholes[0]) - len(p.closing)
	for i, whole := range wholes {
		if len(whole) == len(p.closing) || slices.ContainsFunc(wholes[:i], func(other []uint32) bool { return slices.Equal(other, whole) }) {
			return fmt.Errorf("label %d has no tokens of its own in this model", i+1)
		}
		p.answers = append(p.answers, whole[len(p.closing):])
	}
	return nil
}

func (p *prompter) labels() []string { return p.params.Labels }

func (p *prompter) columns() []column {
	columns := scoreColumns("", len(p.answers), p.params.Scores, p.params.Long == inWindows)
	if p.params.Reason {
		columns = append(columns, column{name: "reason", kind: "text", bytes: len(`,""`) + reasonBytes, value: func(a answer) any { return a.reason }})
	}
	return columns
}

// given leaves a name in braces as it is, unless it is a column's.
func (p *prompter) given(columns included.Columns) (_ task, err error) {
	if columns == nil {
		return p, nil
	}
	filled := *p
	filled.conversation, err = p.filled(func(text string) string { return fillKnown(text, columns) }, headingOf(columns, p.params.Prompt))
	return &filled, err
}

func (p *prompter) merge(windows []answer) answer { return p.params.Wins.winner(p.labels(), windows) }

func (p *prompter) run(text string) (a answer) {
	a.tokens, a.truncated = p.tokenize(text)
	if a.err = p.checkForgery(a.tokens); a.err != nil {
		return a
	}
	a.scores = make([]float32, len(p.answers))
	all := make([]int, len(p.answers))
	for i := range all {
		all[i] = i
	}
	p.score(a.scores, a.tokens, all, 0)
	p.leaveOutLonger(a.scores, all)
	a.label = highest(a.scores)
	softmax(a.scores)
	if p.params.Reason {
		a.reason = p.explain(a.tokens, p.answers[a.label])
	}
	return a
}

// score adds the logarithm of each token's probability to the sums of some labels, whose first depth tokens end the text.
func (p *prompter) score(sums []float32, text []uint32, labels []int, depth int) {
	logits := p.Decoder.predict(text)
	total := logTotal(logits)
	var next []uint32
	longer := map[uint32][]int{}
	for _, label := range labels {
		token := p.answers[label][depth]
		sums[label] += float32(float64(logits[token]) - total)
		if len(p.answers[label]) == depth+1 {
			continue
		}
		if longer[token] = append(longer[token], label); len(longer[token]) == 1 {
			next = append(next, token)
		}
	}
	for _, token := range next {
		p.score(sums, append(text, token), longer[token], depth+1)
	}
}

// leaveOutLonger takes from each label's sum the answers that begin with a longer label, which could otherwise never win.
func (p *prompter) leaveOutLonger(sums []float32, labels []int) {
	const leastLeft = 1e-6 // Less is lost in the rounding of the sums.
	slices.SortFunc(labels, func(a, b int) int { return len(p.answers[b]) - len(p.answers[a]) })
	for i, label := range labels {
		left := 1.0
		for _, longer := range labels[:i] { // No two of these share an answer any more.
			if sharedLength(p.answers[longer], p.answers[label]) == len(p.answers[label]) {
				left -= math.Exp(float64(sums[longer] - sums[label]))
			}
		}
		sums[label] += float32(math.Log(max(left, leastLeft)))
	}
}
