package inference

import (
	"math"
	"slices"
)

// A predictor is what a reply needs of a decoder.
type predictor interface {
	predict(tokens []uint32) []float32
	best(tokens, allowed []uint32) uint32
}

// A reply is an answer that a model is writing. Decoding is greedy, so every machine writes the same.
type reply struct {
	*writer
	model    predictor
	document string
	// tokens are the conversation so far, of which the model has written the last written. text is what those spell.
	tokens  []uint32
	written int
	text    string
	// logits are those of the next token, once they have been needed.
	logits []float32
	// logSum adds up the logarithms of the written tokens' probabilities, if the writer weighs.
	logSum float64
	// at counts the document's characters before a quote.
	at  int
	err error
}

func (r *reply) hasRoom() bool { return r.written < r.field.MaxTokens && r.err == nil }

func (r *reply) predict() []float32 {
	if r.logits == nil {
		r.logits = r.model.predict(r.tokens)
	}
	return r.logits
}

// likeliest returns the next token and its text, which is empty for a special one, such as the end of the reply.
func (r *reply) likeliest() (token uint32, piece string) {
	if r.weighs || r.logits != nil {
		token = uint32(highest(r.predict()))
	} else {
		token = r.model.best(r.tokens, nil)
	}
	return token, r.pieceOf(token)
}

func (r *reply) pieceOf(token uint32) string {
	if slices.Contains(r.Chat.Ends, token) {
		return ""
	}
	return r.Tokenizer.Spell(token)
}

// likeliestOf returns the likeliest token that a form allows, or an empty piece if it allows none.
// It spells only those that would be the best so far, which is a small part of the vocabulary.
func (r *reply) likeliestOf(allows func(token uint32, piece string) bool) (best uint32, bestPiece string) {
	highest := float32(math.Inf(-1))
	for token, logit := range r.predict() {
		if logit <= highest {
			continue
		}
		if piece := r.pieceOf(uint32(token)); piece != "" && allows(uint32(token), piece) {
			best, bestPiece, highest = uint32(token), piece, logit
		}
	}
	return best, bestPiece
}

// take adds the next token.
func (r *reply) take(token uint32, piece string) {
	if r.weighs {
		r.logSum += float64(r.predict()[token]) - logTotal(r.predict())
	}
	if r.logits != nil && !allFinite(r.logits[token:token+1]) {
		r.err = errOverflow
	}
	r.tokens, r.written, r.text, r.logits = append(r.tokens, token), r.written+1, r.text+piece, nil
}

// isNone reports whether a token would begin the reply that means no answer.
func (r *reply) isNone(token uint32) bool {
	return r.written == 0 && r.field.isOptional() && token == r.noneBegins
}

// begin writes the form's lead for the model, unless the model would rather give no answer.
func (r *reply) begin() (hasAnswer bool) {
	if r.field.isOptional() {
		if token, _ := r.likeliest(); r.isNone(token) {
			return false
		}
	}
	r.tokens, r.logits = append(r.tokens, r.lead...), nil
	return true
}

func (r *reply) likelihood() float64 { return r.logSum / float64(max(r.written, 1)) }

// repeatedTokens is the length of a run that shows a model to be going in circles, once it has come twice.
const repeatedTokens = 12

// stopRepeating reports whether the last tokens repeat earlier ones, and then takes them off the text.
func (r *reply) stopRepeating() bool {
	own := r.tokens[len(r.tokens)-r.written:]
	last := len(own) - repeatedTokens
	for start := range last {
		if slices.Equal(own[start:start+repeatedTokens], own[last:]) {
			r.text = r.spell(own[:last])
			return true
		}
	}
	return false
}

// writeFreely takes the model's own tokens until it ends, repeats itself, or isDone. It reports whether it ran out of room first.
func (r *reply) writeFreely(isDone func() bool) (isCut bool) {
	for r.hasRoom() {
		token, piece := r.likeliest()
		if piece == "" {
			return false
		}
		r.take(token, piece)
		if r.stopRepeating() || isDone() {
			return false
		}
	}
	return true
}
