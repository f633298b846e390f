package fleet

import (
	"context"
	"errors"
	"os"
	"sync"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/datacache"
)

// dataFiles are one copy of each job's data for a whole slice, since no disk has room for one for each machine.
type dataFiles struct {
	mu    sync.Mutex
	files map[spec.Data]*dataFile
}

type dataFile struct {
	*os.File
	written map[int]bool
}

// put returns the path of the data, which has this part from now on.
func (f *dataFiles) put(data spec.Data, number int, part []byte) (path string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files[data] == nil {
		file, err := os.CreateTemp("", "capline-drill-data-")
		if err != nil {
			return "", err
		}
		f.files[data] = &dataFile{file, map[int]bool{}}
	}
	file := f.files[data]
	if offset, _ := data.Part(number); !file.written[number] {
		_, err = file.WriteAt(part, offset)
	}
	file.written[number] = err == nil
	return file.Name(), err
}

func (f *dataFiles) remove() {
	for _, file := range f.files {
		_ = errors.Join(file.Close(), os.Remove(file.Name())) // What stays is in the system's temporary folder.
	}
}

// A download is how far a machine has come with some data. It outlasts the machine's restarts, as a file would.
type download struct {
	parts int
	path  string
}

// Hold implements fetcher.Store. The machine downloads and checks every part for itself, unless the data is at hand.
func (m *machine) Hold(ctx context.Context, data spec.Data, get datacache.Get) (string, error) {
	if m.slice.DataAtHand != "" {
		return m.slice.DataAtHand, nil
	}
	encoded, err := get(ctx, pack.DataIndexes, ident.Hash(data.Index))
	if err != nil {
		return "", err
	}
	kept, _ := m.downloads.Load(data)
	so, _ := kept.(download)
	for _, hash := range pack.DecodeIndex(encoded)[so.parts:] {
		part, err := get(ctx, pack.DataParts, hash)
		if err == nil {
			so.path, err = m.slice.data.put(data, so.parts, part)
		}
		if err != nil {
			return "", err
		}
		so.parts++
		m.downloads.Store(data, so)
	}
	return so.path, nil
}

// Intact implements fetcher.Store. Only the slice writes its files.
func (m *machine) Intact(spec.Data) bool { return true }
