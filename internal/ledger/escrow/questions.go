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

	"capline/internal/proto/layout"
)

const (
	// A ledger that has not answered a question within answerWithin is silent.
	answerWithin = 3 * time.Second
	// stragglerWait is all that a question waits for ledgers whose answer it can do without.
	stragglerWait = 100 * time.Millisecond
)

// A verb is what a question has a ledger do with its copies, besides describing them.
type verb string

const (
	look verb = "look"
	// census is look for an asker that needs every holder, and so waits for each ledger that is not silent.
	census verb = "census"
	// doubt has them compared with the store at once.
	doubt verb = "doubt"
	// renew starts their time again, since the store has been given the blob anew.
	renew verb = "renew"
	// release removes those whose time is up.
	release verb = "release"
	drop    verb = "drop"
)

type question struct {
	Verb  verb  `json:"verb"`
	Scope scope `json:"scope"`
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

// apartFrom picks the ledgers that would outlast some holders, which may fail together.
func apartFrom(holders []layout.Node) func(layout.Node) bool {
	return func(node layout.Node) bool {
		return !slices.ContainsFunc(holders, func(holder layout.Node) bool { return !node.Apart(holder) })
	}
}

func (it *item) holding() holding { return holding{label: it.label, Age: time.Since(it.written)} }

func (s *Store) answer(q question) (held []holding) {
	s.shelf.each(q.Scope, func(it *item) {
		if _, err := os.Stat(s.shelf.path(it.Key)); errors.Is(err, os.ErrNotExist) { // Nobody must count on a file that was removed by hand.
			s.shelf.remove(it)
			return
		}
		held = append(held, it.holding())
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
	return held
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
// Two ledgers that are apart have each copy, so the answers of all but one, or one zone, show every key, and one that is frozen delays little.
// A ledger that is down has given no answer, however soon that shows. Several that are away are waited for once, and then the store's word stands.
func (s *Store) ask(ctx context.Context, v verb, about scope) []holding {
	held, _ := s.poll(ctx, v, about)
	return held
}

// poll is ask, and also returns the ledgers that gave no answer.
func (s *Store) poll(ctx context.Context, v verb, about scope) (held []holding, unheard []layout.Node) {
	if !s.covers(about) {
		return nil, nil
	}
	type reply struct {
		from     layout.Node
		held     []holding
		answered bool
	}
	self, awaited := s.ledgers()
	q, replies := question{v, about}, make(chan reply, len(awaited))
	for _, node := range awaited {
		go func() {
			theirs, answered := s.askOne(context.WithoutCancel(ctx), node, q)
			replies <- reply{node, theirs, answered}
		}()
	}
	unheard = slices.Clone(awaited)
	hear := func(r reply) {
		if r.answered {
			unheard = slices.DeleteFunc(unheard, func(node layout.Node) bool { return node == r.from })
		}
		awaited = slices.DeleteFunc(awaited, func(node layout.Node) bool { return node == r.from })
		for _, h := range r.held {
			h.holder = r.from
			held = append(held, h)
		}
	}
	hear(reply{self, s.answer(q), true})
	for straggling := time.After(stragglerWait); len(awaited) > 0 && ctx.Err() == nil; {
		select {
		case r := <-replies:
			hear(r)
		case <-straggling:
			straggling = nil
		case <-ctx.Done():
		}
		if straggling == nil && (!layout.AnyApart(unheard) && v != census || !slices.ContainsFunc(awaited, s.answers)) {
			break
		}
	}
	return held, unheard
}

func (s *Store) answers(node layout.Node) bool {
	_, silent := s.silent.Load(node.ID)
	return !silent
}

func (s *Store) askOne(ctx context.Context, node layout.Node, q question) (held []holding, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	defer context.AfterFunc(s.open, cancel)()
	began := time.Now()
	text, _ := json.Marshal(q) // It holds only strings.
	body, err := s.request(ctx, http.MethodPost, node, questionPath, bytes.NewReader(text))
	if err == nil {
		err = json.NewDecoder(body).Decode(&held)
		_ = body.Close()
	}
	if err == nil {
		s.silent.Delete(node.ID)
		return held, true
	}
	if time.Since(began) > stragglerWait {
		s.silent.Store(node.ID, true)
	}
	return nil, false
}
