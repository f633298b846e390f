package inference

import (
	"errors"
	"fmt"
	"strings"
)

// A chat is the model's template for a conversation, as the texts around the messages and what it does to each.
type chat struct {
	// BeforeUser opens a conversation, unless it has a system message, which goes between the next two.
	BeforeUser                string
	BeforeSystem, AfterSystem string
	// BeforeAnswer follows the user's message, and AfterAnswer leads to the user's next.
	BeforeAnswer, AfterAnswer     string
	User, System, UserAfterSystem *message
	// Trims drops the white space around a message that the file does not describe.
	Trims bool
	// Ends are the tokens after which nothing follows.
	Ends []uint32
}

// A message is what a template does to one message's text.
type message struct {
	// These characters are dropped from each end.
	TrimsLeft, TrimsRight string
	// With any of Switches in it, or with only white space if it NeedsText, the template writes what a chat cannot.
	Switches  []string
	NeedsText bool
}

// spaces are what a template's trim takes, which is Python's idea of white space.
const spaces = "\t\n\v\f\r\x1c\x1d\x1e\x1f \u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000"

func (c *chat) orUsual(described *message) message {
	switch {
	case described != nil:
		return *described
	case c.Trims:
		return message{TrimsLeft: spaces, TrimsRight: spaces}
	}
	return message{}
}

// open returns the conversation up to the user's message, and what is done to that.
func (c *chat) open(system string) (opening string, user message, _ error) {
	if system == "" {
		return c.BeforeUser, c.orUsual(c.User), nil
	}
	if c.AfterSystem == "" {
		return "", user, errors.New(`this model takes no "system" message: put it in "prompt"`)
	}
	m := c.orUsual(c.System)
	trimmed := strings.TrimRight(strings.TrimLeft(system, m.TrimsLeft), m.TrimsRight)
	return c.BeforeSystem + trimmed + c.AfterSystem, c.orUsual(c.UserAfterSystem), m.check("system", system)
}

// check refuses a parameter with which the template would write another conversation.
func (m message) check(key, text string) error {
	if m.NeedsText && strings.Trim(text, spaces) == "" {
		return fmt.Errorf("this model's chat template treats a blank message in a way that Capline lacks: give %q some words", key)
	}
	for _, word := range m.Switches {
		if strings.Contains(strings.ToLower(text), strings.ToLower(word)) {
			return fmt.Errorf("this model's chat template acts on %q in a way that Capline lacks: take it out of %q", word, key)
		}
	}
	return nil
}
