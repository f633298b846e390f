package inference

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"capline/internal/inference/tokenizer"
)

// A prompter asks a language model which label answers a prompt. A label's score is the probability that the answer
// begins with all of its tokens and with no longer label's, as a share of the sum for all labels.
type prompter struct {
	*contents
	params params
	// The conversation is opening, the user's message and ending, which ends with the first label.
	opening, ending string
	// The message is before, the document and after, as user trims them.
	before, after string
	user          message
	// closing are the tokens after the document, up to where the labels differ, and answers those of each label from there.
	closing []uint32
	answers [][]uint32
	// firstAnswer counts the tokens after the document that are not closing.
	firstAnswer int
	// room is the most tokens before an answer.
	room int
	// why asks for a reason.
	why []uint32
	// marks are those that a document could forge, and unforged is the conversation about one that does not.
	marks    []string
	unforged string
}

// leastDocument is the fewest tokens that a prompt must leave for a document.
const leastDocument = 16

func newPrompter(model *contents, given params) (*prompter, error) {
	p := &prompter{contents: model, params: given}
	p.Tokenizer.ReserveSpecial()
	if err := p.layOut(); err != nil {
		return nil, err
	}
	if err := p.findAnswers(); err != nil {
		return nil, err
	}
	p.ending = p.Chat.BeforeAnswer + given.Labels[0]
	p.room = p.Decoder.Tokens - len(slices.MaxFunc(p.answers, func(a, b []uint32) int { return len(a) - len(b) }))
	if given.Reason {
		p.why = p.encode(p.Chat.AfterAnswer + whyQuestion + p.Chat.BeforeAnswer + because)
		p.room -= len(p.why) + reasonTokens
	}
	opening := p.encode(p.opening + p.before)
	if len(opening)+leastDocument+len(p.closing) > p.room {
		return nil, fmt.Errorf("the prompt leaves no room for a document in this model's %d tokens: shorten it, or convert the model with more --max-tokens", p.Decoder.Tokens)
	}
	harmless, _ := p.tokenize("0")
	p.marks, p.unforged = p.openMarks(), p.spell(harmless)
	if len(opening) > 0 {
		p.Decoder.predict(opening) // Every document then finds these in the caches.
	}
	return p, nil
}

func (p *prompter) encode(text string) []uint32 {
	tokens, _ := p.Tokenizer.Encode(text, tokenizer.Span{}, MostBytes)
	return tokens
}

func (p *prompter) layOut() (err error) {
	before, after, found := strings.Cut(p.params.Prompt, placeholder)
	if !found {
		before += "\n\n"
	}
	if p.opening, p.user, err = p.Chat.open(p.params.System); err != nil {
		return err
	}
	p.before, p.after = strings.TrimLeft(before, p.user.TrimsLeft), strings.TrimRight(after, p.user.TrimsRight)
	return p.user.check("prompt", before+after)
}

// findAnswers tokenizes each label where it will stand, since it may join the white space before it.
func (p *prompter) findAnswers() error {
	after := p.after + p.Chat.BeforeAnswer
	p.closing = p.encode(after)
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
	columns := scoreColumns(len(p.answers), p.params)
	if p.params.Reason {
		columns = append(columns, column{"reason", len(`,""`) + reasonBytes, func(a answer) any { return a.reason }})
	}
	return columns
}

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

// tokenize returns the conversation up to the answer. It is the document that gives way, and never the prompt.
func (p *prompter) tokenize(text string) (tokens []uint32, truncated bool) {
	// The whole message is trimmed, so a blank document takes the white space beside it along.
	whole := p.before + text + p.after
	begun := strings.TrimLeft(whole, p.user.TrimsLeft)
	kept := strings.TrimRight(begun, p.user.TrimsRight)
	place := func(inWhole int) int { return len(p.opening) + min(max(inWhole-(len(whole)-len(begun)), 0), len(kept)) }
	// A document must not be able to end the user's turn.
	plain := tokenizer.Span{Start: place(len(p.before)), End: place(len(p.before) + len(text))}
	if tokens, truncated = p.Tokenizer.Encode(p.opening+kept+p.ending, plain, p.room+p.firstAnswer); truncated {
		return append(tokens[:p.room-len(p.closing)], p.closing...), true
	}
	return tokens[:len(tokens)-p.firstAnswer], false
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
