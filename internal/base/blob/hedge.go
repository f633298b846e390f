package blob

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

// See journal/slow-store.md for how these were chosen.
const (
	// A request is sent again once it has waited so many times as long as is usual, and at least leastWait.
	timesUsual, leastWait = 4, 100 * time.Millisecond
	mostTries             = 6
	// A listing may be slow for its own length, and each try then costs the store as much again. So it waits longer, and timesUsual as long each time.
	leastListingWait = time.Second
	// Each answer earns a part of a repeat, and only so many are saved. So a store that fails gets no more load, and one that is slow half as much again.
	earnedByAnswer, mostSaved = 0.5, 64
	// doubtAfter is how long a refused write waits for the answers to its other tries, one of which may have succeeded.
	doubtAfter = 30 * time.Second
)

// A hedge sends a request again while the first try is slow, or after it has failed, and takes the first answer.
//
// A try that is given up may still land, at any later time. So only the requests that then do nothing are repeated: see harmlessIfLate.
type hedge struct {
	next http.RoundTripper

	mu sync.Mutex
	// spent counts the repeats that answers have yet to pay for.
	spent float64
	// usual follows the median time to an answer, by kindOf its request.
	usual map[string]time.Duration
}

func newHedge(next http.RoundTripper) *hedge {
	return &hedge{next: next, usual: map[string]time.Duration{}}
}

type unhedgedKey struct{}

// unhedged is for a trial, which must know each request that is made, and for work that is not worth a repeat.
func unhedged(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhedgedKey{}, true)
}

type impatientKey struct{}

// Impatient is for a caller of Swap that would rather read the cell again than wait long to hear whether it has won.
func Impatient(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatientKey{}, true)
}

// harmlessIfLate is true of a read, and of a change that names a value, a version or an upload, none of which recurs.
// Any other write could bring back a blob that has been deleted since, and any other deletion remove one that has been written since.
func harmlessIfLate(r *http.Request) bool {
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		return true
	case http.MethodPut:
		return r.Header.Get("If-Match") != ""
	case http.MethodDelete:
		version := r.URL.Query().Get("versionId")
		return version != "" && version != "null" || r.URL.Query().Has("uploadId")
	}
	return false
}

const listing = "LIST"

// kindOf returns a request's method, or listing.
func kindOf(r *http.Request) string {
	if r.Method == http.MethodGet && r.URL.Query().Has("prefix") {
		return listing
	}
	return r.Method
}

func (h *hedge) wait(kind string) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if kind == listing {
		return max(leastListingWait, timesUsual*h.usual[kind])
	}
	return max(leastWait, timesUsual*h.usual[kind])
}

// noteAnswer moves the usual time a step towards this one, so that it settles where half are longer.
func (h *hedge) noteAnswer(kind string, took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	usual := max(h.usual[kind], leastWait/timesUsual)
	h.usual[kind], h.spent = min(max(took, usual*4/5), usual*5/4), max(0, h.spent-earnedByAnswer)
}

// spend takes a repeat from the budget, if that has one.
func (h *hedge) spend() (granted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if granted = h.spent+1 <= mostSaved; granted {
		h.spent++
	}
	return granted
}

func (h *hedge) RoundTrip(r *http.Request) (*http.Response, error) {
	if !harmlessIfLate(r) || r.Context().Value(unhedgedKey{}) != nil {
		return h.next.RoundTrip(r)
	}
	c := contest{hedge: h, request: r, kind: kindOf(r), ended: make(chan try, mostTries)}
	if r.Body != nil {
		var err error
		c.body, err = readAndClose(r.Body)
		if err != nil {
			return nil, err
		}
	}
	chosen := c.run()
	c.dismiss(chosen)
	return chosen.answer, chosen.err
}

// A contest is the tries of one request.
type contest struct {
	*hedge
	request *http.Request
	kind    string
	body    []byte
	cancels []context.CancelFunc
	ended   chan try
	// open counts the tries that have not ended, and failed those that ended with no verdict.
	open, failed int
}

type try struct {
	number int
	took   time.Duration
	answer *http.Response
	err    error
	// failed is set if the next try may fare better. A store that asks for fewer requests gets no more.
	failed bool
}

func (c *contest) run() try {
	wait := c.wait(c.kind)
	due := time.NewTicker(wait)
	defer due.Stop()
	c.start(false)
	var refused *try
	began, impatient := time.Now(), c.request.Context().Value(impatientKey{}) != nil
	for {
		select {
		case <-due.C:
			if c.kind == listing {
				wait *= timesUsual
				due.Reset(wait)
			}
			if refused == nil {
				c.repeat(false)
			} else if impatient || time.Since(began) >= doubtAfter {
				return refused.inDoubt()
			}
		case t := <-c.ended:
			c.open--
			switch {
			case t.failed:
				c.failed++
				c.repeat(true)
			case t.refused():
				c.noteAnswer(c.kind, t.took)
				refused = &t // Another try may have met the condition, and its answer be on the way.
			default:
				c.noteAnswer(c.kind, t.took)
				return t
			}
			if c.open == 0 && refused != nil && c.failed > 0 {
				return refused.inDoubt()
			} else if c.open == 0 {
				return t
			}
		}
	}
}

func (c *contest) repeat(afterFailure bool) {
	if len(c.cancels) == mostTries || c.request.Context().Err() != nil {
		return
	}
	if granted := c.spend(); granted {
		c.start(afterFailure)
	}
}

func (c *contest) start(afterFailure bool) {
	ctx, cancel := context.WithCancel(c.request.Context())
	r, number := c.request.Clone(ctx), len(c.cancels)
	c.cancels, c.open = append(c.cancels, cancel), c.open+1
	// The pool hands out its latest connection first, so one to a failing gateway would otherwise get every request.
	r.Close, r.Body = afterFailure, nil
	if len(c.body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(c.body))
	}
	go func() { c.ended <- c.send(r, number) }()
}

func (h *hedge) send(r *http.Request, number int) try {
	began := time.Now()
	answer, err := h.next.RoundTrip(r)
	var words []byte
	if err == nil && answer.StatusCode >= http.StatusBadRequest {
		words, err = readAndClose(answer.Body)
		answer.Body = io.NopCloser(bytes.NewReader(words))
	}
	if err != nil {
		return try{number: number, err: err, failed: true}
	}
	failed := answer.StatusCode >= http.StatusInternalServerError && answer.StatusCode != http.StatusNotImplemented && !bytes.Contains(words, []byte(">SlowDown<"))
	return try{number: number, took: time.Since(began), answer: answer, failed: failed}
}

// dismiss ends the other tries. The chosen one's context ends with its request's.
func (c *contest) dismiss(chosen try) {
	for number, cancel := range c.cancels {
		if number != chosen.number {
			cancel()
		}
	}
	for range c.open {
		if t := <-c.ended; t.answer != nil {
			_ = t.answer.Body.Close()
		}
	}
}

func (t try) refused() bool {
	return t.answer.StatusCode == http.StatusPreconditionFailed || t.answer.StatusCode == http.StatusConflict
}

// inDoubt makes a refusal say nothing of the condition, since another try of the same write may be what broke it.
func (t try) inDoubt() try {
	body := []byte("<Error><Code>" + codeContended + "</Code></Error>")
	t.answer.StatusCode, t.answer.Header = http.StatusConflict, http.Header{}
	t.answer.Body, t.answer.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return t
}

func readAndClose(body io.ReadCloser) ([]byte, error) {
	defer func() { _ = body.Close() }()
	return io.ReadAll(io.LimitReader(body, maxDocument))
}
