package sandbox

import (
	"context"
	"fmt"
	"os"

	"github.com/tetratelabs/wazero"
	"github.com/zeebo/xxh3"

	"capline/guest/tensor"
)

// hostName is the import through which a module gets its data.
const hostName = "capline"

// maxDataInMemory is the most data that read_data gives.
const maxDataInMemory = 1 << 30

var (
	errDataTooLarge = fmt.Errorf("%w: read_data gives at most %d GiB, and larger data is read through %s", ErrBadModule, maxDataInMemory>>30, tensor.Set)
	errDataMissing  = fmt.Errorf("%w: it reads data, and was given none", ErrBadModule)
	errDataUnread   = fmt.Errorf("%w: it was given data, but is no reactor that calls read_data as it starts", ErrBadModule)
	errDataMisread  = fmt.Errorf("%w: it may call read_data once, as a reactor starts, with a multiple of %d at which its memory has room for the data", ErrBadModule, wasmPage)
	errDataChanged  = fmt.Errorf("%w: it wrote to its data as it started, and must copy what it changes", ErrBadModule)
)

// A dataFile is a module's data. The zero value is none.
type dataFile struct {
	file *os.File
	size int
	// inMemory is its size if it lies in the module's memory.
	inMemory int
	// wanted is set while the module may ask for it.
	wanted bool
	placed placedData
	// sum is that of the placed pages, as they were laid.
	sum uint64
}

// placedData is where the whole pages of a module's data lie in its space. An image leaves them out.
type placedData struct {
	file       *os.File
	start, end int
}

// renew undoes every write to the pages.
func (d placedData) renew(space []byte) error {
	if d.start == d.end {
		return nil
	}
	return lay(space[d.start:d.end], d.file)
}

func openData(path string, size int) (dataFile, error) {
	if path == "" {
		return dataFile{}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return dataFile{}, err
	}
	if info, err := file.Stat(); err != nil || info.Size() != int64(size) {
		return dataFile{}, fmt.Errorf("%s has changed", path)
	}
	return dataFile{file: file, size: size}, nil
}

func (m *machine) exportData(host wazero.HostModuleBuilder) {
	host.NewFunctionBuilder().WithFunc(func() uint32 { return uint32(m.data.size) }).Export("data_size")
	host.NewFunctionBuilder().WithFunc(func(_ context.Context, at uint32) {
		if err := m.data.place(m.memory.space[:m.memory.size], uint64(at)); err != nil {
			panic(hostError{err})
		}
	}).Export("read_data")
}

// A hostError stops a module, and comes out of its call unchanged.
type hostError struct{ error }

func (d *dataFile) place(memory []byte, at uint64) error {
	if !d.wanted || at%wasmPage != 0 || at+uint64(d.size) > uint64(len(memory)) {
		return errDataMisread
	}
	start, whole := int(at), d.size/wasmPage*wasmPage
	d.wanted, d.placed = false, placedData{d.file, start, start + whole}
	err := d.placed.renew(memory)
	if err == nil {
		_, err = d.file.ReadAt(memory[start+whole:start+d.size], int64(whole))
	}
	if err != nil {
		return fmt.Errorf("%w: it cannot read the function's data: %w", ErrBroken, err)
	}
	d.sum = xxh3.Hash(memory[start : start+whole])
	return nil
}

// checkImports refuses a module that would fail for want of data, or ignore it.
// One that reads its data takes it into its memory. One that maps it leaves it outside, and may have none.
func (d *dataFile) checkImports(reads, maps, reactor bool) error {
	switch {
	case reads && d.file == nil:
		return errDataMissing
	case d.file == nil || maps && !reads:
		return nil
	case !reads || !reactor:
		return errDataUnread
	case d.size > maxDataInMemory:
		return errDataTooLarge
	}
	d.wanted, d.inMemory = true, d.size
	return nil
}

// checkStarted tells a module that changed its data in place, since the change would not reach its calls.
func (d *dataFile) checkStarted(space []byte) error {
	switch {
	case d.wanted:
		return errDataUnread
	case d.inMemory > 0 && xxh3.Hash(space[d.placed.start:d.placed.end]) != d.sum:
		return errDataChanged
	}
	return d.placed.renew(space)
}
