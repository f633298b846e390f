package escrow

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	// A ledger that has not answered a question within answerWithin is silent.
	answerWithin = 3 * time.Second
	// stragglerWait is all that a question waits for ledgers whose answer it can do without, unless those are silent.
	stragglerWait = 100 * time.Millisecond
)

// A verb is what a question has a ledger do with its copies, besides describing them.
type verb string

const (
	look verb = "look"
	// census is look for an asker that needs every holder, and so waits for each ledger that is not silent.
	census verb = "census"
	// refill has those that have too few holders passed on at once.
	refill verb = "refill"
	// doubt has them compared with the store at once.
	doubt verb = "doubt"
	// renew starts their time again, since the store has been given the blob anew.
	renew verb = "renew"
	// release removes those whose time is up.
	release verb = "release"
	drop    verb = "drop"
	// confirm has a copy made from an intent that has the question's digest, and describes only that copy.
	confirm verb = "confirm"
)

type question struct {
	Verb   verb       `json:"verb"`
	Scope  scope      `json:"scope"`
	Digest ident.Hash `json:"digest,omitzero"`
}

// A holding is one ledger's copy.
type holding struct {
	label
	Age    time.Duration `json:"age"`
	holder layout.Node
}

func holders(held []holding) (nodes []layout.Node) {
	for _, h := range held {
		nodes = append(nodes, h.holder)
	}
	return nodes
}

// An answer is what one ledger has. Unsure says that it may have lost copies, and not been given them again.
type answer struct {
	Held   []holding `json:"held"`
	Unsure bool      `json:"unsure"`
	// Released answers a recall.
	Released bool `json:"released,omitempty"`
}

// answers are all that a question found.
type answers struct {
	held            []holding
	unheard, unsure []layout.Node
	released        bool
}

// mayHide reports whether there could be a blob whose only copies are with the ledgers that gave no answer.
func (s *Store) mayHide(found answers) bool {
	return len(found.unheard) > 0 && s.suffice(slices.Concat(found.unheard, found.unsure))
}

func (it *item) holding() holding { return holding{label: it.label, Age: time.Since(it.written)} }

func (s *Store) answer(q question) (a answer) {
	switch q.Verb {
	case refill:
		s.hurry()
		return a
	case confirm:
		return s.copyIntent(string(q.Scope), q.Digest)
	}
	a.Released = s.heed(q)
	s.shelf.each(q.Scope, func(it *item) {
		if _, err := os.Stat(s.shelf.path(it.Key)); errors.Is(err, os.ErrNotExist) { // Nobody must count on a file that was removed by hand.
			s.shelf.lose(it)
			return
		}
		a.Held = append(a.Held, it.holding())
		switch {
		case q.Verb == doubt:
			it.due = byDigest
			s.nudge()
		case q.Verb == renew:
			it.written = time.Now()
			s.renewed.Store(true)
		case q.Verb == drop, q.Verb == release && time.Since(it.written) >= Hold:
			s.shelf.remove(it)
		}
	})
	// Any start may be on an old disk. That is reason enough not to call a blob lost, though not to delay every question.
	a.Unsure = !s.counted.Load().complete && (s.shelf.wasMissing || q.Verb == doubt)
	return a
}

func (s *Store) serveQuestion(w http.ResponseWriter, r *http.Request) {
	var q question
	if err := json.NewDecoder(r.Body).Decode(&q); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(s.answer(q)) // It fails only if the asker has left.
}

// ledgers returns this ledger, which is leaving if the layout has dropped it, and the others.
func (s *Store) ledgers() (self layout.Node, others []layout.Node) {
	self = layout.Node{ID: s.config.Node, Leaving: true}
	for _, node := range s.config.Ledgers() {
		if node.ID == self.ID {
			self = node
		} else {
			others = append(others, node)
		}
	}
	return self, others
}

// ask puts a question to every ledger, and returns the copies of those that answer, this one's first.
//
// Each blob has holders that suffice, so the answers of all but a group's minority, or one zone, show every key, and one that is frozen delays little.
// A ledger that is down has given no answer, however soon that shows. Several that are away are waited for once, and then the store's word stands.
func (s *Store) ask(ctx context.Context, v verb, about scope) []holding {
	return s.poll(ctx, v, about).held
}

// poll is ask, and also tells whose word is missing.
func (s *Store) poll(ctx context.Context, v verb, about scope) answers {
	return s.pose(ctx, question{Verb: v, Scope: about})
}

func (s *Store) pose(ctx context.Context, q question) (found answers) {
	if !s.covers(q.Scope) {
		return found
	}
	type reply struct {
		from layout.Node
		answer
		answered bool
	}
	self, awaited := s.ledgers()
	replies := make(chan reply, len(awaited))
	for _, node := range awaited {
		go func() {
			theirs, answered := s.askOne(context.WithoutCancel(ctx), node, q)
			replies <- reply{node, theirs, answered}
		}()
	}
	found.unheard = slices.Clone(awaited)
	hear := func(r reply) {
		if r.answered {
			found.unheard = slices.DeleteFunc(found.unheard, func(node layout.Node) bool { return node == r.from })
		}
		found.released = found.released || r.Released
		if r.Unsure {
			found.unsure = append(found.unsure, r.from)
		}
		awaited = slices.DeleteFunc(awaited, func(node layout.Node) bool { return node == r.from })
		for _, h := range r.Held {
			h.holder = r.from
			found.held = append(found.held, h)
		}
	}
	hear(reply{self, s.answer(q), true})
	for straggling := time.After(stragglerWait); len(awaited) > 0 && ctx.Err() == nil; {
		if !slices.ContainsFunc(awaited, s.answers) && s.isSettled(q.Verb, found) {
			break // With a zone gone, each write of a list's part would otherwise wait four times.
		}
		select {
		case r := <-replies:
			hear(r)
		case <-straggling:
			straggling = nil
		case <-ctx.Done():
		}
		if straggling == nil && (s.isSettled(q.Verb, found) || !slices.ContainsFunc(awaited, s.answers)) {
			break
		}
	}
	return found
}

// isSettled reports whether a question can do without the answers that are missing.
func (s *Store) isSettled(v verb, found answers) bool {
	if v == confirm {
		return s.suffice(holders(found.held))
	}
	return v != census && !s.mayHide(found)
}

func (s *Store) answers(node layout.Node) bool {
	_, silent := s.silent.Load(node.ID)
	return !silent
}

func (s *Store) askOne(ctx context.Context, node layout.Node, q question) (a answer, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	defer context.AfterFunc(s.open, cancel)()
	began := time.Now()
	text, _ := json.Marshal(q) // It holds only strings.
	body, err := s.request(ctx, http.MethodPost, node, questionPath, bytes.NewReader(text))
	if err == nil {
		err = json.NewDecoder(body).Decode(&a)
		_ = body.Close()
	}
	if err == nil {
		s.silent.Delete(node.ID)
		return a, true
	}
	if time.Since(began) > stragglerWait {
		s.silent.Store(node.ID, true)
	}
	return answer{}, false
}
