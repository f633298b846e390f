package faults

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/replica"
)

const (
	// deletionTries outlasts the ledgers that write into a folder while it is being removed.
	deletionTries = 5
	blobsAtOnce   = 32
	// inputFolder is too large to copy, and its blobs never change.
	inputFolder = "jobs/"
)

// LoseLogs deletes the marks and the logs from a store that is in use. The marks go first, which stops the logs from growing.
func LoseLogs(ctx context.Context, location string) error {
	store, err := blob.Open(location)
	if err != nil {
		return err
	}
	for _, folder := range []string{"marks", replica.LogsFolder} {
		for range deletionTries {
			if err = store.DeletePrefix(ctx, folder); err == nil {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A Moment is a copy of every ledger's folder and of the blob store, as they all were at once.
type Moment struct {
	in    *Injector
	store blob.Store
	dirs  map[*server]string
	// blobs has nil for those of the input.
	blobs map[string][]byte
}

// KeepMoment freezes the ledgers while it copies.
func (in *Injector) KeepMoment(ctx context.Context, location string) (_ *Moment, err error) {
	m := &Moment{in: in, dirs: map[*server]string{}, blobs: map[string][]byte{}}
	m.store, err = blob.Open(location)
	if err != nil {
		return nil, err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	ledgers := in.serversOf(in.cluster.Ledgers...)
	for _, s := range ledgers {
		defer func() { err = errors.Join(err, s.resume()) }()
		if err := s.pause(); err != nil {
			return nil, err
		}
	}
	if err := m.copyStore(ctx); err != nil {
		return nil, err
	}
	for _, s := range ledgers {
		m.dirs[s] = filepath.Join(s.album.dir, "moment")
		if err := errors.Join(os.RemoveAll(m.dirs[s]), os.CopyFS(m.dirs[s], os.DirFS(s.DataDir))); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (m *Moment) copyStore(ctx context.Context) error {
	var keys []string
	for info, err := range m.store.List(ctx, "") {
		if err != nil {
			return err
		}
		keys = append(keys, info.Key)
	}
	contents := make([][]byte, len(keys))
	err := each(len(keys), func(i int) error {
		if strings.HasPrefix(keys[i], inputFolder) {
			return nil
		}
		body, err := m.store.Get(ctx, keys[i])
		if err != nil {
			return err
		}
		contents[i], err = io.ReadAll(body)
		return errors.Join(err, body.Close())
	})
	for i, key := range keys {
		m.blobs[key] = contents[i]
	}
	return err
}

// PutBack kills the ledgers, and takes their folders and the store back. Undoing the fault starts them.
func (m *Moment) PutBack(ctx context.Context) (fault Fault, err error) {
	m.in.mu.Lock()
	defer m.in.mu.Unlock()
	for _, s := range m.in.serversOf(m.in.cluster.Ledgers...) {
		s.kills++
		s.Kill()
		fault.undo = append(fault.undo, m.in.locked(s.revive))
	}
	for s, dir := range m.dirs {
		err = errors.Join(err, putBackFolder(s.Process, dir))
	}
	return fault, errors.Join(err, m.putBackStore(ctx))
}

func putBackFolder(p *localcluster.Process, from string) error {
	return errors.Join(os.RemoveAll(p.DataDir), os.Rename(from, p.DataDir))
}

func (m *Moment) putBackStore(ctx context.Context) error {
	var later, copied []string
	for info, err := range m.store.List(ctx, "") {
		if err != nil {
			return err
		}
		if _, had := m.blobs[info.Key]; !had {
			later = append(later, info.Key)
		}
	}
	for key, content := range m.blobs {
		if content != nil {
			copied = append(copied, key)
		}
	}
	if err := each(len(later), func(i int) error { return m.store.Delete(ctx, later[i]) }); err != nil {
		return err
	}
	return each(len(copied), func(i int) error {
		content := m.blobs[copied[i]]
		return m.store.Put(ctx, copied[i], bytes.NewReader(content), int64(len(content)))
	})
}

func each(count int, do func(i int) error) error {
	var calls errgroup.Group
	calls.SetLimit(blobsAtOnce)
	for i := range count {
		calls.Go(func() error { return do(i) })
	}
	return calls.Wait()
}
