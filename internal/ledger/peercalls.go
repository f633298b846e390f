package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"capline/internal/kernel"
	"capline/internal/ledger/control"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// mountPeerCalls serves what other ledgers, and operators who hold a ledger's config, ask of this node.
func (n *node) mountPeerCalls(mux *http.ServeMux) {
	mux.Handle("POST "+mesh.ReportPath, mesh.Handle(func(context.Context, []byte) ([]byte, error) {
		return json.Marshal(mesh.Report{Layout: n.mesh.Layout(), Health: n.health()})
	}))
	mux.Handle("POST "+mesh.ForgetPath, mesh.Handle(func(_ context.Context, body []byte) ([]byte, error) {
		placer, err := netip.ParseAddrPort(string(body))
		if err == nil {
			n.attendance.Forget(placer)
		}
		return nil, err
	}))
	mux.Handle("POST "+mesh.BackedUpPath, mesh.Handle(func(context.Context, []byte) ([]byte, error) {
		return nil, n.config.RememberBackup(time.Now().Unix())
	}))
	mux.Handle("POST "+movedPath, mesh.Handle(n.serveMoved))
	mux.Handle("POST "+clockPath, mesh.Handle(n.serveClock))
	mux.Handle("POST "+reachPath, mesh.Handle(n.serveReach))
	mux.Handle("POST "+storeTrialPath, mesh.Handle(n.serveStoreTrial))
	mux.Handle("POST "+warmPath, mesh.Handle(n.serveWarm))
	mux.Handle("POST "+mesh.LayoutPath, mesh.Handle(n.serveLayout))
	mux.Handle("POST "+mesh.CopiesPath, pki.Require(http.HandlerFunc(n.serveCopies), pki.Ledger))
	mux.Handle("POST "+mesh.SnapshotPath+"{group}", n.serveOfReplica(takeCurrent))
	mux.Handle("POST "+mesh.LogReachPath+"{group}", n.serveOfReplica(takeReach))
	mux.Handle("POST "+mesh.StrandedPath+"{group}", n.serveOfReplica(takeWhole))
}

// askPeers makes a call to all other ledgers at once, and passes on each answer as it comes.
func (n *node) askPeers(ctx context.Context, within time.Duration, path string, hear func(layout.NodeID, []byte)) {
	n.askPeersAbout(ctx, within, path, nil, hear)
}

func (n *node) askPeersAbout(ctx context.Context, within time.Duration, path string, body []byte, hear func(layout.NodeID, []byte)) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var wg sync.WaitGroup
	for _, peer := range n.mesh.Layout().Nodes {
		if peer.ID == n.config.Node {
			continue
		}
		wg.Go(func() {
			if answer, err := n.mesh.PostTo(ctx, peer.Addr, path, body); err == nil {
				hear(peer.ID, answer)
			}
		})
	}
	wg.Wait()
}

// serveLayout offers the directory the layout in the body, if there is one, and answers with the layout after that.
func (n *node) serveLayout(ctx context.Context, body []byte) ([]byte, error) {
	h := n.replica(layout.Directory)
	if h == nil {
		return nil, mesh.ErrNotHere
	}
	var commands []directory.Command
	var placing bool
	if len(body) > 0 {
		next := new(layout.Layout)
		if err := json.Unmarshal(body, next); err != nil {
			return nil, err
		}
		if err := cmp.Or(next.Validate(), n.mesh.Layout().CheckKeepsZones(*next)); err != nil {
			return nil, err
		}
		if err := n.control.Room.CheckLayout(ctx, *next); err != nil {
			return nil, err
		}
		// An offer that is no news may be the repeat of one that the register has yet to take.
		known := n.mesh.Layout()
		// No command changes both ledgers and placers, but release 59ac79b's write back a layout without the placers, which they do not know.
		if next.Version == known.Version+1 && !slices.Equal(next.Nodes, known.Nodes) {
			next.AddedPlacers = known.AddedPlacers
		}
		if placing = next.Version <= known.Version || !slices.Equal(next.AddedPlacers, known.AddedPlacers); placing && n.control.Closed() {
			return nil, fmt.Errorf("%s: %w", control.ClosedWords, mesh.ErrNotHere)
		}
		commands = append(commands, directory.Command{Layout: next})
	}
	var current layout.Layout
	if err := h.directory.do(ctx, func(s *directory.State) { current = s.Layout() }, commands...); err != nil {
		return nil, err
	}
	if len(commands) > 0 {
		n.log.Info("layout offered", "offered", commands[0].Layout.Version, "version", current.Version, "ledgers", current.Nodes, "added_placers", current.AddedPlacers)
	}
	n.mesh.Learn(current) // before the answer, so that a survey made after a change shows it
	n.control.Presence.NoteMirrors(current.Mirrors)
	if placing {
		if err := n.control.AwaitPlacersSaved(ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", err, replica.ErrOutcomeUnknown)
		}
	}
	return json.Marshal(current)
}

// serveOfReplica streams something of the group that the path names, once take has given what writes it.
func (n *node) serveOfReplica(take func(context.Context, *hosted) (func(io.Writer) error, error)) http.Handler {
	return pki.Require(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, err := strconv.ParseUint(r.PathValue("group"), 10, 32)
		var write func(io.Writer) error
		switch h := n.replica(ident.Shard(id)); {
		case err != nil:
		case h == nil:
			err = mesh.ErrNotHere
		default:
			write, err = take(r.Context(), h)
		}
		if err != nil {
			mesh.WriteError(w, err)
		} else if write(w) != nil {
			panic(http.ErrAbortHandler) // so that the caller cannot take a part for the whole
		}
	}), pki.Ledger)
}

// takeCurrent captures all that was committed before the request.
func takeCurrent(ctx context.Context, h *hosted) (func(io.Writer) error, error) {
	var write func(io.Writer) error
	var err error
	if h.directory != nil {
		err = h.directory.do(ctx, func(*directory.State) { write = h.snapshot() })
	} else {
		err = h.shard.Do(ctx, nil, func(*kernel.Kernel, *policy.Policy) { write = h.snapshot() })
	}
	if err != nil { // The capture may still be under way.
		return nil, err
	}
	return write, nil
}

func takeReach(_ context.Context, h *hosted) (func(io.Writer) error, error) {
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(h.Reach()) }, nil
}

func takeWhole(ctx context.Context, h *hosted) (func(io.Writer) error, error) {
	return func(w io.Writer) error { return h.WriteWhole(ctx, w) }, nil
}
