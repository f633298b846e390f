// Package mesh lets a ledger call whichever node leads a group, itself included, without knowing which that is.
package mesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// MaxMessage bounds a request or a reply.
const MaxMessage = 256 << 20

const (
	leaderHeader = "Capline-Leader"
	callerHeader = "Capline-Caller"
	firstPause   = 2 * time.Millisecond
	longestPause = 100 * time.Millisecond
)

// ErrNotHere tells the caller of a handler to try another node.
var ErrNotHere = errors.New("this ledger does not lead that group")

// A RemoteError is a handler's own error, which trying again would not cure.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// A Mesh is one process's view of the ledgers.
type Mesh struct {
	// Caller is the number of the ledger that makes the calls, or zero in a command.
	Caller layout.NodeID
	client *http.Client

	mu     sync.Mutex
	layout layout.Layout
	routes map[ident.Shard]*route
	// surveyed is the last survey.
	surveyed   layout.Health
	surveyedAt time.Time

	surveying atomic.Bool
}

// A route is the node last known to lead a group. Its context ends when another is known to,
// which frees the calls that wait on a frozen leader.
type route struct {
	addr   string
	ctx    context.Context
	cancel context.CancelFunc
	// silent is the last node that left a call unanswered.
	silent string
}

// New returns a mesh that starts from a layout, which may be out of date.
func New(client pki.Client, known layout.Layout) *Mesh {
	return &Mesh{client: client.HTTP(pki.Ledger), layout: known, routes: map[ident.Shard]*route{}}
}

// Close drops the idle connections.
func (m *Mesh) Close() { m.client.CloseIdleConnections() }

// Layout returns the newest layout that the mesh has learnt.
func (m *Mesh) Layout() layout.Layout {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.layout
}

// Learn adopts a layout if it is newer, and any move that it has.
func (m *Mesh) Learn(l layout.Layout) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.layout = m.layout.Merge(l)
}

// NoteLeader records that a node leads a group, and redirects the calls that wait on another.
func (m *Mesh) NoteLeader(group ident.Shard, addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.routes[group]
	if old != nil && old.addr == addr {
		old.silent = ""
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.routes[group] = &route{addr: addr, ctx: ctx, cancel: cancel}
	if old != nil {
		old.cancel()
	}
}

// candidates lists the nodes to try, best first, with a context that ends when better is known.
func (m *Mesh) candidates(group ident.Shard) ([]string, context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.routes[group] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		m.routes[group] = &route{ctx: ctx, cancel: cancel}
	}
	best := m.routes[group]
	var addrs []string
	if best.addr != "" {
		addrs = append(addrs, best.addr)
	}
	for _, node := range append(m.layout.Members(group), m.layout.Nodes...) {
		if !slices.Contains(addrs, node.Addr) {
			addrs = append(addrs, node.Addr)
		}
	}
	if i := slices.Index(addrs, best.silent); i >= 0 {
		addrs = append(slices.Delete(addrs, i, i+1), best.silent)
	}
	return addrs, best.ctx
}

// Post sends body to the Handle at path on the group's leader, and tries until it is answered or ctx ends.
// The handler may run more than once.
func (m *Mesh) Post(ctx context.Context, group ident.Shard, path string, body []byte) (reply []byte, err error) {
	err = m.AtLeader(ctx, group, func(ctx context.Context, addr string) (err error) {
		reply, err = m.PostTo(ctx, addr, path, body)
		return err
	})
	return reply, err
}

// AtLeader calls try on the likeliest leaders of a group, until it gives nil or a RemoteError, or ctx ends.
// If the group's mark is why nobody leads, it soon returns an api.Error that says so.
func (m *Mesh) AtLeader(ctx context.Context, group ident.Shard, try func(ctx context.Context, addr string) error) error {
	for pause, start := firstPause, time.Now(); ; pause = min(2*pause, longestPause) {
		err := m.round(ctx, group, try)
		if _, final := errors.AsType[RemoteError](err); err == nil || final {
			return err
		}
		if time.Since(start) >= explainAfter {
			if cause := m.whyLeaderless(group); cause != nil {
				return cause
			}
		}
		if !sleep.For(ctx, pause) {
			return fmt.Errorf("%s has no leader that answers (%s): %w", layout.GroupName(group), err.Error(), ctx.Err())
		}
	}
}

// round tries each node at most once, and goes next wherever the last one points.
func (m *Mesh) round(ctx context.Context, group ident.Shard, try func(context.Context, string) error) (err error) {
	addrs, current := m.candidates(group)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	for i := range addrs {
		if err = try(ctx, addrs[i]); err == nil {
			m.NoteLeader(group, addrs[i])
		}
		if _, final := errors.AsType[RemoteError](err); err == nil || final {
			break
		}
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			m.noteSilent(group, addrs[i])
		}
		if ctx.Err() != nil {
			break
		}
		if moved, ok := errors.AsType[*replica.NotLeaderError](err); ok {
			if next := slices.Index(addrs, moved.Leader.Addr); next > i {
				addrs[i+1], addrs[next] = addrs[next], addrs[i+1]
			}
		}
	}
	return err
}

// noteSilent makes the next round end with a node that ran out the clock, since it may be frozen.
func (m *Mesh) noteSilent(group ident.Shard, addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.routes[group].silent = addr
}

// PostTo sends body to one node, once.
func (m *Mesh) PostTo(ctx context.Context, addr, path string, body []byte) ([]byte, error) {
	stream, err := m.Stream(ctx, addr, path, body)
	if err != nil {
		return nil, err
	}
	defer func() { _ = stream.Close() }()
	return io.ReadAll(http.MaxBytesReader(nil, stream, MaxMessage))
}

// NameCaller marks a request as a running ledger's.
func NameCaller(r *http.Request, caller layout.NodeID) {
	r.Header.Set(callerHeader, fmt.Sprint(caller))
}

// FromLedger reports whether a call says that a running ledger makes it, and not a command.
func FromLedger(r *http.Request) bool { return r.Header.Get(callerHeader) != "" }

// Stream is PostTo for a reply of any size. The caller closes it.
func (m *Mesh) Stream(ctx context.Context, addr, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if m.Caller != 0 {
		NameCaller(request, m.Caller)
	}
	follows := AskForHeadway(request)
	response, err := m.client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // without the method and URL, which mean nothing to an operator
	}
	if response.StatusCode == http.StatusOK && follows {
		return longReply(ctx, response.Body), nil
	} else if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	if leader := response.Header.Get(leaderHeader); leader != "" {
		return nil, &replica.NotLeaderError{Leader: replica.Member{Addr: leader}}
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	if response.StatusCode == http.StatusUnprocessableEntity {
		return nil, RemoteError(bytes.TrimSpace(text))
	}
	return nil, fmt.Errorf("%s: %s", addr, bytes.TrimSpace(text))
}
