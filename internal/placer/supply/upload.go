package supply

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/rollcall"
)

// An Authorizer returns what a ticket allows, or why it allows nothing.
type Authorizer func(text string) (ticket.Claim, error)

type uploads struct {
	*Supply
	authorize Authorizer
	present   quota
	receiver  *receiver
	outlines  outlines
}

// Uploads returns the handler for paths under pack.UploadRoot. A request bears its ticket as a bearer token.
//
// PUT answers 200 only once the blob has been checked and is durable, and may be repeated. Its answer is the SHA-256
// of what the store holds: a pack is never replaced, so that may be an earlier one of the same groups.
// GET of a pack's key gives that hash alone. A 4xx answer is final, and a 5xx answer is worth another try.
func (s *Supply) Uploads(authorize Authorizer) http.Handler {
	u := &uploads{Supply: s, authorize: authorize, present: quota{limit: 1024}, receiver: newReceiver()}
	mux := http.NewServeMux()
	mux.Handle("PUT "+pack.UploadRoot+"jobs/{job}/{kind}/{name}", u.handle(u.put))
	mux.Handle("GET "+pack.UploadRoot+"jobs/{job}/{kind}/{name}", u.handle(u.find))
	return mux
}

// LastUpload tells how the store took the last upload, or returns nil if there has been none.
func (s *Supply) LastUpload() *rollcall.Upload { return s.lastUpload.Load() }

// A target is the blob that a request names.
type target struct {
	job  ident.Job
	kind pack.Kind
	hash ident.Hash
	// manifest is the one that the job is open under, or zero.
	manifest ident.Hash
	ticket   string
}

func (t target) key() string { return t.kind.Key(t.job, t.hash) }

func (t target) isOpen() bool { return t.manifest != ident.Hash{} }

func (t target) isData() bool { return t.kind == pack.DataParts || t.kind == pack.DataIndexes }

func (u *uploads) handle(serve func(http.ResponseWriter, *http.Request, target) (int, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		t, status, err := u.admit(r)
		if err == nil {
			defer u.present.give(1)
			status, err = serve(w, r, t)
		}
		if err != nil {
			http.Error(w, err.Error(), status)
		}
	}
}

func (u *uploads) admit(r *http.Request) (target, int, error) {
	t := target{kind: pack.Kind(r.PathValue("kind"))}
	if err := t.job.UnmarshalText([]byte(r.PathValue("job"))); err != nil {
		return t, http.StatusBadRequest, err
	}
	if t.kind.MaxSize() == 0 {
		return t, http.StatusBadRequest, errors.New("an upload is one of packs, manifests, modules and data")
	}
	t.ticket = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	claim, err := u.authorize(t.ticket)
	t.manifest = claim.Manifest
	switch {
	case err != nil:
		return t, http.StatusUnauthorized, err
	case claim.Job != t.job:
		return t, http.StatusUnauthorized, errors.New("the upload ticket is for another job")
	case t.kind == pack.Packs && !t.isOpen():
		return t, http.StatusUnauthorized, errors.New("the upload ticket is from before the job was opened: prepare the job again, or upgrade capline")
	case !u.present.take(1):
		return t, http.StatusServiceUnavailable, errUploadsBusy
	}
	return t, http.StatusOK, nil
}

func (u *uploads) find(w http.ResponseWriter, r *http.Request, t target) (int, error) {
	if t.isData() {
		return u.findData(w, r, t)
	}
	l := pack.Layout{Job: t.job}
	if _, err := fmt.Sscanf(r.PathValue("name"), "from-%d", &l.First); err != nil || t.kind != pack.Packs {
		return http.StatusBadRequest, errors.New("only a pack can be asked for, by its first group")
	}
	ctx, done := NewPatient(w, r).atStore()
	stored, err := u.hashOf(ctx, l.Key())
	done()
	if errors.Is(err, blob.ErrNotFound) {
		return http.StatusNotFound, blob.ErrNotFound
	} else if err != nil {
		return u.storeFailed(t, err)
	}
	_, _ = io.WriteString(w, stored.String()) // A customer who has left will ask again.
	return http.StatusOK, nil
}

func (u *uploads) put(w http.ResponseWriter, r *http.Request, t target) (int, error) {
	if err := t.hash.UnmarshalText([]byte(r.PathValue("name"))); err != nil {
		return http.StatusBadRequest, err
	}
	size := r.ContentLength
	if size <= 0 {
		return http.StatusLengthRequired, errors.New("an upload needs a Content-Length above 0")
	}
	if size > t.kind.MaxSize() {
		return http.StatusRequestEntityTooLarge, fmt.Errorf("the upload has %d bytes, and the limit for %s is %d", size, t.kind, t.kind.MaxSize())
	}
	sender := NewPatient(w, r)
	data, release, err := u.receiver.receive(r.Context(), sender, size)
	if err != nil {
		return http.StatusServiceUnavailable, err
	}
	defer release()
	layout, err := t.check(data)
	if err != nil {
		return http.StatusUnprocessableEntity, err
	}
	ctx, done := sender.atStore()
	defer done()
	if status, err := u.seekLeave(ctx, t, size); err != nil {
		return status, err
	}
	var stored ident.Hash
	if t.kind == pack.Packs {
		stored, err = u.putPack(ctx, t, layout, data)
	} else {
		stored, err = u.putHeader(ctx, t, data)
	}
	if errors.Is(err, errIndexLost) {
		return http.StatusFailedDependency, err
	} else if errors.Is(err, errNotInManifest) || errors.Is(err, errDeleted) || errors.Is(err, errNoSlot) || errors.Is(err, errDamagedCopy) {
		return http.StatusUnprocessableEntity, err
	} else if err != nil {
		return u.storeFailed(t, err)
	}
	done()
	u.lastUpload.Store(&rollcall.Upload{At: time.Now()})
	_, _ = io.WriteString(w, stored.String()) // A customer who has left will send it again.
	return http.StatusOK, nil
}

// putHeader stores a blob that is named by its hash.
func (u *uploads) putHeader(ctx context.Context, t target, data []byte) (stored ident.Hash, err error) {
	if t.isData() {
		return t.hash, u.putData(ctx, t, data)
	} else if err := u.takeSlot(ctx, t); err != nil {
		return stored, err
	}
	key := t.key()
	if stored, err = u.create(ctx, key, t.hash, data); err == nil && stored != t.hash {
		err = fmt.Errorf("blob %s: %w", key, errDamagedCopy)
	}
	return stored, err
}

// seekLeave lets an upload be repeated after its job has closed, since that adds nothing.
// Nor does the mending of an open job's data, all of which its submit has counted.
func (u *uploads) seekLeave(ctx context.Context, t target, size int64) (status int, err error) {
	if t.kind == pack.Packs || t.kind == pack.DataParts && t.isOpen() || u.askLeave == nil {
		return http.StatusOK, nil
	}
	err = u.askLeave(ctx, ticket.Upload{Ticket: t.ticket, Key: t.key(), Bytes: size})
	if !errors.Is(err, ticket.ErrClosed) {
		return http.StatusServiceUnavailable, err
	}
	if t.kind == pack.DataIndexes && t.isOpen() {
		err = u.checkOwnIndex(ctx, t)
	} else {
		err = u.checkRepeat(ctx, t)
	}
	if errors.Is(err, blob.ErrNotFound) {
		return http.StatusUnprocessableEntity, ticket.ErrClosed
	} else if err != nil {
		return u.storeFailed(t, err)
	}
	return http.StatusOK, nil
}

// checkRepeat returns blob.ErrNotFound unless the job has the target already.
func (u *uploads) checkRepeat(ctx context.Context, t target) (err error) {
	home := pack.DataHome{Job: t.job}
	if t.isData() {
		if home, err = pack.FindData(ctx, u.store, t.job); err != nil {
			return err
		}
	}
	_, err = u.store.Stat(ctx, home.Key(t.kind, t.hash))
	return err
}

var errDeleted = errors.New("the job has been deleted, or the blob store has lost its manifest")

var errDamagedCopy = errors.New("the blob store holds a damaged copy of this, which a placer may not replace: the operator must remove or restore it")

var errNotInManifest = errors.New("the job's manifest has no pack of these groups and this size")

func (u *uploads) putPack(ctx context.Context, t target, l pack.Layout, data []byte) (stored ident.Hash, err error) {
	o, err := u.outlineOf(ctx, Job{t.job, t.manifest})
	if errors.Is(err, blob.ErrNotFound) {
		return stored, errDeleted
	} else if err != nil {
		return stored, err
	}
	if !o.allows(l) {
		return stored, errNotInManifest
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := u.watchManifest(ctx, t, cancel); err != nil {
		return stored, err
	}
	if stored, err = u.create(ctx, l.Key(), t.hash, data); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return stored, err
}

var errManifestUnseen = errors.New("it has stopped showing the job's manifest")

// watchManifest looks for a job's manifest now, and again and again until ctx ends. It calls stop once the
// manifest is gone, or has not been seen for pack.StoreWithin.
func (u *uploads) watchManifest(ctx context.Context, t target, stop context.CancelCauseFunc) error {
	lapse := time.AfterFunc(pack.StoreWithin, func() { stop(errManifestUnseen) })
	context.AfterFunc(ctx, func() { lapse.Stop() })
	look := func() error {
		asked := time.Now()
		_, err := u.store.Stat(headway.Apart(ctx), pack.Manifests.Key(t.job, t.manifest))
		if errors.Is(err, blob.ErrNotFound) {
			return errDeleted
		} else if err == nil {
			lapse.Reset(pack.StoreWithin - time.Since(asked))
		}
		return err
	}
	go func() {
		for sleep.For(ctx, pack.StoreWithin/4) {
			if err := look(); errors.Is(err, errDeleted) {
				stop(err)
			}
		}
	}()
	return look()
}

// create is a placer's only way to write, so its credentials need no right to replace. It returns the hash of what is stored.
func (u *uploads) create(ctx context.Context, key string, hash ident.Hash, data []byte) (ident.Hash, error) {
	if err := u.store.Create(ctx, key, data); !errors.Is(err, blob.ErrExists) {
		return hash, err
	}
	return u.hashOf(ctx, key)
}

func (u *uploads) hashOf(ctx context.Context, key string) (ident.Hash, error) {
	earlier, err := u.store.Get(ctx, key)
	if err != nil {
		return ident.Hash{}, err
	}
	defer func() { _ = earlier.Close() }()
	digest := sha256.New()
	_, err = io.Copy(digest, earlier)
	return ident.Hash(digest.Sum(nil)), err
}

// check returns a pack's layout.
func (t target) check(data []byte) (layout pack.Layout, err error) {
	if sha256.Sum256(data) != t.hash {
		return layout, errors.New("the upload is damaged: it does not match the SHA-256 in its name")
	}
	owner := t.job
	switch t.kind {
	case pack.Packs:
		if layout, err = pack.Verify(data); err != nil {
			return layout, err
		}
		owner = layout.Job
	case pack.Manifests:
		manifest, err := pack.DecodeManifest(data, t.hash)
		if err != nil {
			return layout, err
		}
		owner = manifest.Job
	}
	if owner != t.job {
		return layout, fmt.Errorf("the upload was sealed for job %s", owner)
	}
	return layout, nil
}

// storeFailed keeps the store's own error, which may name its address, from the customer.
func (u *uploads) storeFailed(t target, err error) (int, error) {
	if !errors.Is(err, context.Canceled) {
		u.log.Warn("the blob store failed an upload", "blob", t.key(), "error", err)
		u.lastUpload.Store(&rollcall.Upload{At: time.Now(), Failure: err.Error()})
	}
	return http.StatusServiceUnavailable, errors.New("the cluster's blob store is not taking uploads: try again later, or tell the operator")
}
