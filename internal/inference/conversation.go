package inference

import (
	"fmt"
	"slices"
	"strings"

	"capline/internal/inference/tokenizer"
)

// A conversation is with a language model about a document, up to the model's answer.
type conversation struct {
	*contents
	// The conversation is opening, the user's message and ending, which ends with the first label if there are labels.
	opening, ending string
	// The message is before, the document and after, as user trims them.
	before, after string
	user          message
	// isFilled tells that those may have a column's text, so that no part of the message may be a special token.
	isFilled bool
	// closing are the tokens after the document, up to where the answers differ.
	closing []uint32
	// firstAnswer counts the tokens after the document that are not closing.
	firstAnswer int
	// room is the most tokens before an answer.
	room int
	// marks are those that a document could forge, and unforged is the conversation about one that does not.
	marks    []string
	unforged string
	// shared, if set, is also that of conversations which differ only after the document.
	shared *tokenized
}

// leastDocument is the fewest tokens that a prompt must leave for a document.
const leastDocument = 16

func (c *conversation) encode(text string) []uint32 {
	tokens, _ := c.Tokenizer.Encode(text, tokenizer.Span{}, MostBytes)
	return tokens
}

func (c *conversation) layOut(model *contents, system, prompt string) (err error) {
	c.contents = model
	c.Tokenizer.ReserveSpecial()
	before, after, found := strings.Cut(prompt, placeholder)
	if !found {
		before += "\n\n"
	}
	if c.opening, c.user, err = c.Chat.open(system); err != nil {
		return err
	}
	c.before, c.after = strings.TrimLeft(before, c.user.TrimsLeft), strings.TrimRight(after, c.user.TrimsRight)
	return c.user.check("prompt", before+after)
}

// prepare completes a conversation that has its ending and its closing, and whose answer may take so many tokens.
func (c *conversation) prepare(answerTokens int) error {
	c.room = c.Decoder.Tokens - answerTokens
	opening := c.encode(c.opening + c.before)
	if len(opening)+leastDocument+len(c.closing) > c.room {
		return fmt.Errorf("the prompt and its answer leave no room for a document in this model's %d tokens: shorten them, or convert the model with more --max-tokens", c.Decoder.Tokens)
	}
	harmless, _ := c.tokenize("0")
	c.marks, c.unforged = c.openMarks(), c.spell(harmless)
	if len(opening) > 0 {
		c.Decoder.remember(opening) // Every document then finds these in the caches.
	}
	return nil
}

// filled returns the conversation for one document: with the values of its columns in their places, and a heading above its text.
func (c conversation) filled(fill func(string) string, heading string) (conversation, error) {
	c.before, c.after, c.isFilled = fill(c.before)+heading, strings.TrimRight(fill(c.after), c.user.TrimsRight), true
	opening, _ := c.Tokenizer.Encode(c.opening+c.before, tokenizer.Span{Start: len(c.opening), End: len(c.opening) + len(c.before)}, c.Decoder.Tokens)
	closing, isEndless := c.Tokenizer.Encode(c.after+c.ending, tokenizer.Span{End: len(c.after)}, c.Decoder.Tokens)
	c.closing = closing[:len(closing)-c.firstAnswer]
	if isEndless || len(opening)+leastDocument+len(c.closing) > c.room {
		return c, errTooLong
	}
	return c, nil
}

func (c *conversation) fits(text string) bool {
	_, truncated := c.tokenize(text)
	return !truncated
}

// tokenize returns the conversation up to the answer. It is the document that gives way, and never the prompt.
func (c *conversation) tokenize(text string) (tokens []uint32, truncated bool) {
	if c.shared == nil || len(text) < 2*tailBytes {
		return c.tokenizeWhole(text)
	}
	if c.shared.text == text {
		if tokens = c.shared.withTail(c.tokenizeTail(text)); tokens != nil && len(tokens) <= c.room {
			return tokens, false
		}
	}
	if tokens, truncated = c.tokenizeWhole(text); !truncated {
		*c.shared = tokenized{text, slices.Clip(tokens), c.tokenizeTail(text)}
	}
	return tokens, truncated
}

// tokenized is a conversation about a text, and its tail: the tokens that it would have if it began near the text's end.
// Tokenizing a document again for each question would cost about as much as reading the question.
type tokenized struct {
	text         string
	tokens, tail []uint32
}

const tailBytes = 128

func (c conversation) tokenizeTail(text string) []uint32 {
	c.opening, c.before = "", ""
	tokens, truncated := c.tokenizeWhole(strings.ToValidUTF8(text[len(text)-tailBytes:], ""))
	if truncated {
		return nil
	}
	return tokens
}

// withTail returns the conversation that has another tail. It is nil unless the tails are in step with the whole for some tokens before they part.
func (t *tokenized) withTail(other []uint32) []uint32 {
	const inStep = 8
	from := sharedLength(t.tail, other) - inStep
	if from < 0 || len(t.tail)-from > len(t.tokens) {
		return nil
	}
	kept := len(t.tokens) - (len(t.tail) - from)
	if !slices.Equal(t.tokens[kept:], t.tail[from:]) {
		return nil
	}
	return slices.Concat(t.tokens[:kept], other[from:])
}

func (c *conversation) tokenizeWhole(text string) (tokens []uint32, truncated bool) {
	// The whole message is trimmed, so a blank document takes the white space beside it along.
	whole := c.before + text + c.after
	begun := strings.TrimLeft(whole, c.user.TrimsLeft)
	kept := strings.TrimRight(begun, c.user.TrimsRight)
	place := func(inWhole int) int { return len(c.opening) + min(max(inWhole-(len(whole)-len(begun)), 0), len(kept)) }
	// A document must not be able to end the user's turn.
	plain := tokenizer.Span{Start: place(len(c.before)), End: place(len(c.before) + len(text))}
	if c.isFilled {
		plain = tokenizer.Span{Start: place(0), End: place(len(whole))}
	}
	if tokens, truncated = c.Tokenizer.Encode(c.opening+kept+c.ending, plain, c.room+c.firstAnswer); truncated {
		return append(tokens[:c.room-len(c.closing)], c.closing...), true
	}
	return tokens[:len(tokens)-c.firstAnswer], false
}
