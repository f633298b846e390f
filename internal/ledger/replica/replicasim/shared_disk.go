package replicasim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/store"
)

// A Disk is the simulated disk on its own, for a real replica.Host and its goroutines.
type Disk struct {
	mu   sync.Mutex
	disk *disk
	// mounts counts the processes that have lost the disk.
	mounts int
}

// NewDisk returns an empty disk. The seed decides what survives a loss of power.
func NewDisk(seed uint64) *Disk {
	return &Disk{disk: newDisk(&Sim{Rand: rand.New(rand.NewPCG(seed, 0))})}
}

// Copy returns a disk with all that has been written to this one, as a snapshot of its volume would have.
func (d *Disk) Copy() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	copied := NewDisk(d.disk.sim.Rand.Uint64())
	for group, f := range d.disk.folders {
		for name, file := range f.files {
			copied.disk.folder(group).put(name, file.data)
		}
	}
	return copied
}

// Export puts the disk's groups in the place of those in a real folder of groups, for a test to look at.
func (d *Disk) Export(dir string) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for group, f := range d.disk.folders {
		path := filepath.Join(dir, fmt.Sprint("group-", group))
		err = errors.Join(err, os.RemoveAll(path), os.MkdirAll(path, 0o700))
		for name, file := range f.files {
			err = errors.Join(err, os.WriteFile(filepath.Join(path, name), file.data, 0o600))
		}
	}
	return err
}

// Unmount makes all that the disk's process tries from now on fail, as if it had been killed.
func (d *Disk) Unmount() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mounts++
}

// LosePower keeps a random part of what was not synced. The disk must not be mounted.
func (d *Disk) LosePower() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.disk.folders {
		f.losePower()
	}
}

// Mount returns a replica.Config.WrapFolder, which reads a real folder only if the disk has not had that group before.
// Each fsync of the log first calls syncing, which may take its time.
func (d *Disk) Mount(syncing func()) func(replica.GroupID, replica.FS) replica.FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	m := &mount{d, d.mounts, syncing}
	return func(group replica.GroupID, first replica.FS) replica.FS {
		mounted := mountedFolder{mount: m}
		mounted.err = m.do(func() error {
			known := d.disk.folders[group] != nil
			mounted.folder = d.disk.folder(group)
			if known {
				return nil
			}
			return mounted.folder.fillFrom(first)
		})
		return mounted
	}
}

func (f *folder) fillFrom(source store.FS) error {
	names, err := source.List()
	for _, name := range names {
		file, err := source.Open(name)
		if err != nil {
			return err
		}
		data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
		if _ = file.Close(); err != nil {
			return err
		}
		f.put(name, data)
	}
	return err
}

// A mount is one process's use of a Disk.
type mount struct {
	*Disk
	number  int
	syncing func()
}

func (m *mount) do(call func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.number != m.mounts {
		return errDisk
	}
	return call()
}

func get[T any](m *mount, call func() (T, error)) (value T, err error) {
	err = m.do(func() (err error) {
		value, err = call()
		return err
	})
	return value, err
}

type mountedFolder struct {
	*mount
	folder *folder
	// err is why the folder could not be filled. A replica starts by listing it.
	err error
}

func (f mountedFolder) open(how func(string) (store.File, error), name string, isLog bool) (store.File, error) {
	file, err := get(f.mount, func() (store.File, error) { return how(name) })
	if err != nil {
		return nil, err
	}
	return mountedFile{f.mount, file, isLog}, nil
}

func (f mountedFolder) Create(name string) (store.File, error) {
	return f.open(f.folder.Create, name, false)
}
func (f mountedFolder) CreateLog(name string) (store.File, error) {
	return f.open(f.folder.CreateLog, name, true)
}
func (f mountedFolder) Open(name string) (store.File, error) {
	return f.open(f.folder.Open, name, false)
}
func (f mountedFolder) Rename(from, to string) error {
	return f.do(func() error { return f.folder.Rename(from, to) })
}
func (f mountedFolder) Remove(name string) error {
	return f.do(func() error { return f.folder.Remove(name) })
}
func (f mountedFolder) Sync() error { return f.do(f.folder.Sync) }

func (f mountedFolder) List() ([]string, error) {
	if f.err != nil {
		return nil, f.err
	}
	return get(f.mount, f.folder.List)
}

type mountedFile struct {
	*mount
	file  store.File
	isLog bool
}

func (f mountedFile) ReadAt(p []byte, offset int64) (int, error) {
	return get(f.mount, func() (int, error) { return f.file.ReadAt(p, offset) })
}

func (f mountedFile) WriteAt(p []byte, offset int64) (int, error) {
	return get(f.mount, func() (int, error) { return f.file.WriteAt(p, offset) })
}

func (f mountedFile) Size() (int64, error) { return get(f.mount, f.file.Size) }
func (f mountedFile) Truncate(size int64) error {
	return f.do(func() error { return f.file.Truncate(size) })
}
func (f mountedFile) Close() error { return nil }

func (f mountedFile) Sync() error {
	if f.isLog {
		f.syncing()
	}
	return f.do(f.file.Sync)
}
