package replicasim

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/store"
)

// sector is the unit in which unsynced writes survive. It is small so that short
// writes tear too.
const sector = 32

var errDisk = errors.New("simulated disk fault")

// disk holds a node's folders.
type disk struct {
	sim     *Sim
	folders map[replica.GroupID]*folder
	// fuse, if positive, counts the changes left before one fails. If the failure is
	// a cut of power, all later ones fail too.
	fuse          int
	cutsPower     bool
	blown, faulty bool
}

func newDisk(s *Sim) *disk { return &disk{sim: s, folders: map[replica.GroupID]*folder{}} }

func (d *disk) folder(group replica.GroupID) *folder {
	if d.folders[group] == nil {
		d.folders[group] = &folder{disk: d, files: map[string]*file{}, durable: map[string]*file{}}
	}
	return d.folders[group]
}

func (d *disk) change() error {
	d.fuse--
	if d.fuse == 0 || d.blown {
		d.blown, d.faulty = d.cutsPower, true
		return errDisk
	}
	return nil
}

// folder implements store.FS.
type folder struct {
	disk           *disk
	files, durable map[string]*file
	// unsynced are the changes that lead from durable to files.
	unsynced []func(map[string]*file)
}

func (f *folder) change(apply func(map[string]*file)) error {
	if err := f.disk.change(); err != nil {
		return err
	}
	apply(f.files)
	f.unsynced = append(f.unsynced, apply)
	return nil
}

func (f *folder) Create(name string) (store.File, error) {
	created := &file{disk: f.disk}
	return created, f.change(func(files map[string]*file) { files[name] = created })
}

func (f *folder) CreateLog(name string) (store.File, error) {
	created := &file{disk: f.disk, neverSyncs: f.disk.sim.options.Bug == SkippedFsync}
	return created, f.change(func(files map[string]*file) { files[name] = created })
}

func (f *folder) Open(name string) (store.File, error) {
	if f.files[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return f.files[name], nil
}

func (f *folder) List() ([]string, error) { return slices.Sorted(maps.Keys(f.files)), nil }

func (f *folder) Rename(from, to string) error {
	moved := f.files[from]
	if moved == nil {
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	}
	return f.change(func(files map[string]*file) {
		files[to] = moved
		delete(files, from)
	})
}

func (f *folder) Remove(name string) error {
	return f.change(func(files map[string]*file) { delete(files, name) })
}

func (f *folder) Sync() error {
	if err := f.disk.change(); err != nil {
		return err
	}
	f.durable, f.unsynced = maps.Clone(f.files), nil
	return nil
}

// losePower keeps a random part of what was not synced.
func (f *folder) losePower() {
	for _, apply := range f.unsynced {
		if f.disk.sim.chance(0.5) {
			apply(f.durable)
		}
	}
	f.files, f.unsynced = maps.Clone(f.durable), nil
	names, _ := f.List()
	for _, name := range names {
		f.files[name].losePower()
	}
}

// put makes a durable file.
func (f *folder) put(name string, data []byte) {
	f.files[name] = &file{disk: f.disk, data: slices.Clone(data), durable: slices.Clone(data)}
	f.durable[name] = f.files[name]
}

// file implements store.File.
type file struct {
	disk          *disk
	data, durable []byte
	neverSyncs    bool
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, offset)
}
func (f *file) Size() (int64, error) { return int64(len(f.data)), nil }
func (f *file) Close() error         { return nil }

// WriteAt writes only part of p if it fails, as on a full disk.
func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if f.disk.blown {
		return 0, errDisk
	}
	err := f.disk.change()
	if err != nil {
		p = p[:f.disk.sim.Rand.IntN(len(p)+1)]
	}
	f.data = resized(f.data, max(len(f.data), int(offset)+len(p)))
	return copy(f.data[offset:], p), err
}

func (f *file) Truncate(size int64) error {
	err := f.disk.change()
	if err == nil {
		f.data = resized(f.data, int(size))
	}
	return err
}

func (f *file) Sync() error {
	err := f.disk.change()
	if err == nil && !f.neverSyncs {
		f.durable = append(f.durable[:0], f.data...)
	}
	return err
}

func (f *file) losePower() {
	if bytes.Equal(f.data, f.durable) {
		return
	}
	s := f.disk.sim
	short, long := min(len(f.data), len(f.durable)), max(len(f.data), len(f.durable))
	kept := resized(f.durable, short+s.Rand.IntN(long-short+1))
	share := []float64{0, 0.5, 1}[s.Rand.IntN(3)]
	for at := 0; at < min(len(kept), len(f.data)); at += sector {
		if s.chance(share) {
			copy(kept[at:], f.data[at:min(at+sector, len(f.data))])
		}
	}
	f.data, f.durable = kept, slices.Clone(kept)
}

func resized(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}
