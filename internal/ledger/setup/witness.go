package setup

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

// A copy of a store has all that the store has, so only a write can show a placer that a ledger shares its own.

// WitnessPath is where a ledger serves its Witness.
const WitnessPath = "/v1/witness"

// ErrOtherStore reports a ledger that a placer must not serve.
var ErrOtherStore = errors.New("the ledger does not serve from this placer's blob store")

// ErrUnwritten reports a ledger that could leave no trace.
var ErrUnwritten = errors.New("the ledger cannot write to its blob store")

// errPostedOthers leaves the question open, since ledgers that were restored at new addresses may have been unable to post them.
var errPostedOthers = errors.New("this placer's blob store lists only other ledgers, so it may be a copy")

// ledgerHeader has the address of each ledger that the answering one knows.
const ledgerHeader = "Capline-Ledger"

// NameLedgers adds to the answer at WitnessPath what a placer can compare with its store if no trace is left.
func NameLedgers(reply http.ResponseWriter, l layout.Layout) {
	reply.Header()[ledgerHeader] = l.Addrs()
}

// A trace is what a ledger has written. A later one of the same boot has a higher count.
type trace struct {
	Node  layout.NodeID `json:"node"`
	Boot  string        `json:"boot"`
	Count uint64        `json:"count"`
}

const maxTrace = 1 << 10

// traceKey has a name that the placers' policy lets them read.
func (s *Store) traceKey(node layout.NodeID) string { return s.key(LedgerName(node) + "/identity") }

// A Witness leaves a new trace in the store whenever a placer asks.
type Witness struct {
	store *Store
	turn  *semaphore.Weighted
	// begun counts the writes that have begun, and last is the latest that has succeeded.
	begun atomic.Uint64
	last  trace
}

// NewWitness returns a ledger's.
func NewWitness(store *Store, node layout.NodeID) *Witness {
	return &Witness{store: store, turn: semaphore.NewWeighted(1), last: trace{Node: node, Boot: rand.Text()}}
}

func (w *Witness) ServeHTTP(reply http.ResponseWriter, r *http.Request) {
	before := w.begun.Load()
	if w.turn.Acquire(r.Context(), 1) != nil {
		return
	}
	defer w.turn.Release(1)
	if next := w.last; next.Count <= before { // Placers that have waited together share a write.
		next.Count = w.begun.Add(1)
		text := must.Get(json.Marshal(next))
		if err := w.store.Put(r.Context(), w.store.traceKey(next.Node), bytes.NewReader(text), int64(len(text))); err != nil {
			http.Error(reply, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.last = next
	}
	_, _ = reply.Write(must.Get(json.Marshal(w.last)))
}

// CheckShared returns nil if the ledger at an address writes to this store, and ErrOtherStore if it does not.
// Any other error leaves that open.
func (s *Store) CheckShared(ctx context.Context, client *http.Client, addr string) error {
	told, err := s.askWitness(ctx, client, addr)
	if err != nil {
		return err
	}
	stored, err := s.Get(ctx, s.traceKey(told.Node))
	if errors.Is(err, blob.ErrNotFound) {
		return ErrOtherStore
	} else if err != nil {
		return err
	}
	defer func() { _ = stored.Close() }()
	found, err := readTrace(stored)
	if err == nil && (found.Boot != told.Boot || found.Count < told.Count) {
		return ErrOtherStore
	}
	return err
}

func (s *Store) askWitness(ctx context.Context, client *http.Client, addr string) (trace, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+WitnessPath, nil)
	if err != nil {
		return trace{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return trace{}, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		return readTrace(response.Body)
	}
	said, _ := io.ReadAll(io.LimitReader(response.Body, maxTrace))
	if response.StatusCode == http.StatusServiceUnavailable {
		if s.postsOthers(ctx, response.Header.Values(ledgerHeader)) {
			return trace{}, fmt.Errorf("%s (%s), and %w", ErrUnwritten.Error(), bytes.TrimSpace(said), errPostedOthers)
		}
		return trace{}, fmt.Errorf("%w: %s", ErrUnwritten, bytes.TrimSpace(said))
	}
	return trace{}, fmt.Errorf("%w: it is from before a restore, or runs an earlier release (%s)", ErrOtherStore, bytes.TrimSpace(said))
}

// postsOthers reports whether the store lists ledgers, and none of these. A rehearsal lists its own in its copy as it opens.
func (s *Store) postsOthers(ctx context.Context, addrs []string) bool {
	posted, _ := s.PostedLedgers(ctx) // A store that fails shows nothing.
	return len(addrs) > 0 && len(posted) > 0 && !slices.ContainsFunc(posted, func(n layout.Node) bool { return slices.Contains(addrs, n.Addr) })
}

func readTrace(r io.Reader) (t trace, err error) {
	err = json.NewDecoder(io.LimitReader(r, maxTrace)).Decode(&t)
	return t, err
}
