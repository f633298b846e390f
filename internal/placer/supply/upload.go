package supply

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// An Authorizer returns an error unless ticket lets its bearer upload to the job.
type Authorizer func(ticket string, job ident.Job) error

type uploads struct {
	store     blob.Store
	authorize Authorizer
	log       *slog.Logger
	line      budget
	dock      *dock
}

// NewUploads returns the handler for paths under pack.UploadRoot. A request bears its ticket as a bearer token.
//
// PUT answers 200 only once the blob has been checked and is durable, and may be repeated. HEAD gives a stored
// blob's size. A 4xx answer is final, and a 5xx answer is worth another try.
func NewUploads(store blob.Store, authorize Authorizer, log *slog.Logger) http.Handler {
	u := &uploads{store: store, authorize: authorize, log: cmp.Or(log, slog.Default()), dock: newDock()}
	u.line.limit = 1024
	path := pack.UploadRoot + "jobs/{job}/{kind}/{hash}"
	mux := http.NewServeMux()
	mux.Handle("PUT "+path, u.handle(u.put))
	mux.Handle("HEAD "+path, u.handle(u.head))
	return mux
}

// A target is the blob that a request names.
type target struct {
	job  ident.Job
	kind pack.Kind
	hash ident.Hash
}

func (t target) key() string { return t.kind.Key(t.job, t.hash) }

func (u *uploads) handle(serve func(http.ResponseWriter, *http.Request, target) (int, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		t, status, err := u.admit(r)
		if err == nil {
			defer u.line.give(1)
			status, err = serve(w, r, t)
		}
		if err != nil {
			http.Error(w, err.Error(), status)
		}
	}
}

func (u *uploads) admit(r *http.Request) (target, int, error) {
	t := target{kind: pack.Kind(r.PathValue("kind"))}
	if err := cmp.Or(t.job.UnmarshalText([]byte(r.PathValue("job"))), t.hash.UnmarshalText([]byte(r.PathValue("hash")))); err != nil {
		return t, http.StatusBadRequest, err
	}
	if t.kind.MaxSize() == 0 {
		return t, http.StatusBadRequest, errors.New("an upload is one of packs, manifests and modules")
	}
	if err := u.authorize(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), t.job); err != nil {
		return t, http.StatusUnauthorized, err
	}
	if !u.line.take(1) {
		return t, http.StatusServiceUnavailable, errUploadsBusy
	}
	return t, http.StatusOK, nil
}

func (u *uploads) head(w http.ResponseWriter, r *http.Request, t target) (int, error) {
	ctx, cancel := context.WithTimeout(r.Context(), storeTimeout)
	defer cancel()
	info, err := u.store.Stat(ctx, t.key())
	if errors.Is(err, blob.ErrNotFound) {
		return http.StatusNotFound, blob.ErrNotFound
	} else if err != nil {
		return u.storeFailed(t, err)
	}
	w.Header().Set("Content-Length", strconv.FormatInt(info.Size, 10))
	return http.StatusOK, nil
}

func (u *uploads) put(w http.ResponseWriter, r *http.Request, t target) (int, error) {
	size := r.ContentLength
	if size <= 0 {
		return http.StatusLengthRequired, errors.New("an upload needs a Content-Length above 0")
	}
	if size > t.kind.MaxSize() {
		return http.StatusRequestEntityTooLarge, fmt.Errorf("the upload has %d bytes, and the limit for %s is %d", size, t.kind, t.kind.MaxSize())
	}
	data, release, err := u.dock.receive(r.Context(), newPatientBody(w, r), size)
	if err != nil {
		return http.StatusServiceUnavailable, err
	}
	defer release()
	if err := t.check(data); err != nil {
		return http.StatusUnprocessableEntity, err
	}
	// A blob that is there already is written again: it may be damaged, or another placer may not have synced it yet.
	ctx, cancel := context.WithTimeout(r.Context(), 2*storeTimeout)
	defer cancel()
	if err := u.store.Put(ctx, t.key(), bytes.NewReader(data), size); err != nil {
		return u.storeFailed(t, err)
	}
	return http.StatusOK, nil
}

func (t target) check(data []byte) error {
	if sha256.Sum256(data) != t.hash {
		return errors.New("the upload is damaged: it does not match the SHA-256 in its name")
	}
	owner := t.job
	switch t.kind {
	case pack.Packs:
		layout, err := pack.Verify(data)
		if err != nil {
			return err
		}
		owner = layout.Job
	case pack.Manifests:
		manifest, err := pack.DecodeManifest(data, t.hash)
		if err != nil {
			return err
		}
		owner = manifest.Job
	}
	if owner != t.job {
		return fmt.Errorf("the upload was sealed for job %s", owner)
	}
	return nil
}

// storeFailed keeps the store's own error, which may name its address, from the customer.
func (u *uploads) storeFailed(t target, err error) (int, error) {
	if !errors.Is(err, context.Canceled) {
		u.log.Warn("the blob store failed an upload", "blob", t.key(), "error", err)
	}
	return http.StatusServiceUnavailable, errors.New("the cluster's blob store is not taking uploads: try again later, or tell the operator")
}
