package control

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"sync"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/capacity"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// A job's header is all of its blobs but the packs. Its submit counts them toward the quota, so none may come later,
// but for a running job's own manifest, which the store may have lost.

const (
	// leaveLasts is longer than a placer tries to store a blob.
	leaveLasts = 2 * time.Minute
	// mostLeaves is more than a header has blobs.
	mostLeaves = 16 + spec.MaxDataBytes/spec.DataPartBytes
)

// headers are what the directory's leader knows of the headers that are being uploaded or counted.
type headers struct {
	mu   sync.Mutex
	jobs map[ident.Job]*header
	// kept is how many were left when the stale ones were last dropped.
	kept int
}

type header struct {
	// allowed has the size of each blob that placers have had leave for, until the last is stale.
	allowed map[string]int64
	staleAt time.Time
	submits int
}

func (h *headers) of(id ident.Job) *header {
	now := time.Now()
	isStale := func(_ ident.Job, other *header) bool { return other.submits == 0 && now.After(other.staleAt) }
	if len(h.jobs) > 2*h.kept {
		maps.DeleteFunc(h.jobs, isStale)
		h.kept = len(h.jobs)
	}
	if h.jobs[id] == nil || isStale(id, h.jobs[id]) {
		h.jobs[id] = &header{allowed: map[string]int64{}}
	}
	return h.jobs[id]
}

// close gives no more leave for a job until reopen is called, and returns the blobs that may be on their way.
func (h *headers) close(id ident.Job) (allowed map[string]int64, reopen func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	own := h.of(id)
	own.submits++
	return maps.Clone(own.allowed), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		own.submits--
	}
}

func (h *headers) allow(id ident.Job, upload ticket.Upload) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	own := h.of(id)
	if own.submits > 0 || len(own.allowed) >= mostLeaves && own.allowed[upload.Key] == 0 {
		return api.Errorf(api.Unavailable, "the job is being submitted, or has too many uploads in progress")
	}
	own.allowed[upload.Key], own.staleAt = max(own.allowed[upload.Key], upload.Bytes, 0), time.Now().Add(leaveLasts)
	return nil
}

// headerBytes sums all that is stored of a job that is not bound, and so has no pack, and all that is on its way.
// Shared data counts in full for each job, since any of them may be the last to keep it.
// So a job that reads no data may not have offered an index, with which it would keep a copy that others fill later.
func (c *caller) headerBytes(ctx context.Context, id ident.Job, data spec.Data, coming map[string]int64) (sum uint64, _ error) {
	joined := false
	for info, err := range c.Blobs.List(ctx, pack.Prefix(id)) {
		if err != nil {
			return 0, err
		}
		coming[info.Key], joined = info.Size, joined || info.Key == pack.JoinedKey(id)
	}
	if joined {
		if err := c.addSharedData(ctx, id, coming); err != nil {
			return 0, err
		}
	}
	for key, size := range coming {
		if data.IsZero() && (key == pack.DataIndexes.SlotKey(id, 0) || isIndex(key)) {
			return 0, api.Errorf(api.Invalid, "the job has uploaded data, and its function reads none: submit the documents as a new job")
		}
		sum += uint64(size)
	}
	return sum, nil
}

func isIndex(key string) bool { return path.Base(path.Dir(key)) == string(pack.DataIndexes) }

// addSharedData adds the blobs of the copy that a job has joined, under the names by which the job would upload them.
func (c *caller) addSharedData(ctx context.Context, id ident.Job, sizes map[string]int64) error {
	home, err := pack.FindData(ctx, c.Blobs, id)
	if err != nil {
		return err
	}
	for info, err := range c.Blobs.List(ctx, home.Copy.Folder()) {
		if err != nil {
			return err
		}
		kind, name := pack.DataParts, path.Base(info.Key)
		if name == home.Copy.Index.String() {
			kind = pack.DataIndexes
		}
		sizes[path.Join(pack.Prefix(id), string(kind), name)] = info.Size
	}
	return nil
}

var leaveRPC = rpc.Path[ticket.Upload, bool]("/v1/control/leave")

func (s *Server) askLeave(ctx context.Context, upload ticket.Upload) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	return leaveRPC.Call(ctx, s.Mesh, layout.Directory, upload)
}

func (s *Server) serveLeave(ctx context.Context, upload ticket.Upload) (open bool, err error) {
	d, err := s.hosted.Leading()
	if err != nil {
		return false, err
	}
	now, _ := s.Clock.Now()
	claim, invalid := ticket.Verify(s.Vault.TicketKey().Public().(ed25519.PublicKey), upload.Ticket, now.Earliest)
	if invalid != nil {
		return false, api.Errorf(api.Unauthorized, "%v", invalid)
	}
	// The name goes into a blob's, so it is not left to the placer.
	data := capacity.Data{Name: fmt.Sprintf("%x", sha256.Sum256([]byte(path.Base(upload.Key)))), Bytes: upload.Bytes / sha256.Size * spec.DataPartBytes}
	if isIndex(upload.Key) {
		if err := s.sweeper.Recall(ctx, d); err != nil {
			return false, err
		}
		if err := s.Room.AllowData(d, claim.Job, data); err != nil {
			return false, err
		}
	}
	// A submit that is missed here has not begun, and will count the blob, or has ended, and the directory shows it.
	if err := s.headers.allow(claim.Job, upload); err != nil {
		return false, err
	}
	var mends bool
	err = d.Barrier(ctx, func(state *directory.State) {
		j, bound := state.Job(claim.Job)
		mends = bound && j.Place == directory.Live && j.Order.Manifest == claim.Manifest && upload.Key == pack.Manifests.Key(claim.Job, claim.Manifest)
		open = (mends || !state.Knows(claim.Job)) && state.AdmitToken(claim.Token) == nil
	})
	if err == nil && open && mends {
		err = s.removeIfDamaged(ctx, upload.Key, claim.Manifest)
	} else if err == nil && open && isIndex(upload.Key) {
		err = s.sweeper.NoteData(ctx, claim.Job, data)
	}
	return open, err
}

// removeIfDamaged makes way for a blob that is sent again, since a placer may replace none.
func (s *Server) removeIfDamaged(ctx context.Context, key string, hash ident.Hash) error {
	stored, err := s.Blobs.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = stored.Close() }()
	digest := sha256.New()
	if _, err := io.Copy(digest, stored); err != nil || ident.Hash(digest.Sum(nil)) == hash {
		return err
	}
	return s.Blobs.Delete(ctx, key)
}
