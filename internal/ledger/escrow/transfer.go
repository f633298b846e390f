package escrow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"capline/internal/base/headway"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/layout"
)

// Root starts the path of every request to a Handler.
const Root = "/v1/escrow/"

const (
	questionPath, copyPath = Root + "question", Root + "copy"

	// The next ledger is offered a copy too, once those before it have taken none of it for offerNextAfter.
	offerNextAfter = 500 * time.Millisecond
	// One more is offered it after offerSpareAfter, however steadily the first takes it, since that one may be sick.
	offerSpareAfter = 30 * time.Second
	// patience is how long a transfer may make no headway. It covers the sync of a large copy.
	patience = 2 * time.Minute
)

// Handler serves the other ledgers' Stores. The caller admits only ledgers to it.
func (s *Store) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+questionPath, s.serveQuestion)
	mux.HandleFunc("GET "+copyPath, s.serveCopy)
	mux.HandleFunc("PUT "+copyPath, func(w http.ResponseWriter, r *http.Request) {
		body, done := reportWaits(w, r)
		l := label{Key: r.URL.Query().Get("key")}
		err := l.Digest.UnmarshalText([]byte(r.URL.Query().Get("digest")))
		if err == nil {
			err = s.takeCopy(r.Context(), l, body)
		}
		done()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	return mux
}

func (s *Store) serveCopy(w http.ResponseWriter, r *http.Request) {
	body, err := s.shelf.open(r.Context(), r.URL.Query().Get("key"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	defer func() { _ = body.Close() }()
	if _, err := io.Copy(w, body); err != nil {
		panic(http.ErrAbortHandler) // so that the caller cannot take it for whole
	}
}

func (s *Store) takeCopy(ctx context.Context, l label, body io.Reader) error {
	d, err := s.shelf.draft(ctx, l.Key, body)
	if err != nil {
		return err
	}
	defer d.close()
	if d.Digest != l.Digest {
		return errDamagedCopy
	}
	return d.commit()
}

func (l label) path() string {
	return copyPath + "?" + url.Values{"key": {l.Key}, "digest": {l.Digest.String()}}.Encode()
}

func (s *Store) request(ctx context.Context, method string, node layout.Node, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+node.Addr+path, body)
	if err != nil {
		return nil, err
	}
	mesh.NameCaller(request, s.config.Node)
	mesh.AskForHeadway(request)
	response, err := s.config.Client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("ledger %d: %w", node.ID, errors.Unwrap(err)) // without the URL
	}
	if response.StatusCode == http.StatusOK {
		return headway.Reader(ctx, response.Body), nil
	}
	defer func() { _ = response.Body.Close() }()
	words, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	return nil, fmt.Errorf("ledger %d: %s", node.ID, bytes.TrimSpace(words))
}

// openAny streams the first of some copies that can be had.
func (s *Store) openAny(ctx context.Context, held []holding) (body io.ReadCloser, err error) {
	for _, h := range held {
		if h.holder.ID == s.config.Node {
			body, err = s.shelf.open(ctx, h.Key)
		} else {
			body, err = s.request(ctx, http.MethodGet, h.holder, h.path(), nil)
		}
		if err == nil {
			break
		}
	}
	return body, err
}

// partners lists the other ledgers that suit, the best first: those that answer, and among them those that stay.
func (s *Store) partners(suits func(layout.Node) bool) []layout.Node {
	_, others := s.ledgers()
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var staying, leaving, silent []layout.Node
	for _, node := range others {
		switch {
		case !suits(node):
		case !s.answers(node):
			silent = append(silent, node)
		case node.Leaving:
			leaving = append(leaving, node)
		default:
			staying = append(staying, node)
		}
	}
	return slices.Concat(staying, leaving, silent)
}

// place returns the first of some ledgers that has synced a copy.
func (s *Store) place(ctx context.Context, l label, open func() (io.ReadCloser, error), untried []layout.Node) (layout.Node, error) {
	type result struct {
		taker layout.Node
		err   error
	}
	offerNext := time.NewTimer(0)
	ctx, cancel := headway.Within(headway.Listen(ctx, func() { offerNext.Reset(offerNextAfter) }), patience)
	defer cancel()
	results := make(chan result, len(untried))
	offer := func() {
		if len(untried) > 0 {
			go func(node layout.Node) { results <- result{node, s.send(ctx, node, l, open)} }(untried[0])
			untried = untried[1:]
			offerNext.Reset(offerNextAfter)
		}
	}
	offerSpare := time.After(offerSpareAfter)
	var failure error
	for failed := 0; failed < cap(results); {
		select {
		case <-offerNext.C:
			offer()
		case <-offerSpare:
			offer()
		case r := <-results:
			if failure = r.err; failure == nil {
				return r.taker, nil
			}
			failed++
			offerNext.Reset(0)
		}
	}
	return layout.Node{}, fmt.Errorf("no other ledger takes a copy of %s: %w", l.Key, failure)
}

func (s *Store) send(ctx context.Context, node layout.Node, l label, open func() (io.ReadCloser, error)) error {
	body, err := open()
	if err == nil {
		body, err = s.request(mesh.FollowHeadway(ctx), http.MethodPut, node, l.path(), smallReads{headway.Reader(ctx, body)}) // The request closes its body.
	}
	if err != nil {
		return err
	}
	return body.Close()
}

// smallReads keeps a request's HTTP/2 frames small. A server answers only whole frames, so on a slow line a large one
// is a silence, for which the client's ping ends the connection.
type smallReads struct{ io.ReadCloser }

const frameSize = 8 << 10

func (r smallReads) Read(p []byte) (int, error) { return r.ReadCloser.Read(p[:min(len(p), frameSize)]) }
