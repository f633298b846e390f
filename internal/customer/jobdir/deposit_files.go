package jobdir

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"capline/internal/proto/ident"
)

// A fileKind says how copies of a folder share a file through the job's deposit.
type fileKind int

const (
	// notShared are scratch files, locks, the list and the function, which the cluster has anyway, and the imprint.
	// That is a tenth of the documents' size, and MakeImprint makes another.
	notShared fileKind = iota
	// A followed file ends in a checksum. A copy that has not changed it takes another's later version.
	followed
	// An own file is taken only by a copy that lacks it, since it tells how far that copy's commands have come.
	own
	// A fixed file is the same in every copy that has it: a part, or some results that were made at home.
	fixed
)

var (
	followedFiles = []string{OutlineFile, rollFile, sizesFile, KeptFile, originFile, readingFile, sampleFile, aliasesFile, earlierRowsFile}
	standInsName  = path.Join(LocalDir, standInsFile)
	ownFiles      = []string{RecordFile, receiptFile, standInsName}
)

func kindOf(name string) fileKind {
	dir, number := path.Split(name)
	switch {
	case slices.Contains(followedFiles, name):
		return followed
	case slices.Contains(ownFiles, name):
		return own
	case (dir == PartsDir+"/" || dir == LocalDir+"/") && number != "" && strings.Trim(number, "0123456789") == "":
		return fixed
	}
	return notShared
}

func isPart(name string) bool { return path.Dir(name) == PartsDir }

// A Version tells a file's contents apart. Two sealings of the same groups give their parts the same one.
type Version [16]byte

// A Shared is what a copy of a folder knows of the job's deposit. It has the version of each file that it has given to that or taken from it.
type Shared map[string]Version

// Unshared names the files that the deposit may lack, as far as their names tell.
// Those with rows of documents that were kept from the cluster are among them only if keptRows is set.
func (j DepositFiles) Unshared(shared Shared, keptRows bool) ([]string, error) {
	names := slices.Concat(ownFiles, followedFiles)
	for _, dir := range []string{PartsDir, LocalDir} {
		entries, err := os.ReadDir(j.Path(dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			name := path.Join(dir, entry.Name())
			if _, isShared := shared[name]; !isShared && kindOf(name) == fixed && (dir == PartsDir || keptRows || j.hasOnlySentRows(name)) {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

// hasOnlySentRows is false for a file of local results that is damaged.
func (j DepositFiles) hasOnlySentRows(name string) bool {
	saved := LocalResults{}
	err := saved.addFile(j.Path(filepath.FromSlash(name)))
	for group := range saved {
		if group >= j.record.Terms.Groups {
			return false
		}
	}
	return err == nil
}

// Give passes a file to take, unless the folder has no sound one, or the deposit has this version.
// It fails with ErrInputChanged for a part of which another copy of the folder has deposited another version.
func (j DepositFiles) Give(name string, shared Shared, take func(v Version, size int64, content io.Reader) error) error {
	f, err := openShared(j.dir, j.id, name)
	if f == nil {
		return err
	}
	defer f.close()
	switch before, isShared := shared[name]; {
	case isShared && before == f.version:
		return nil
	case isShared && isPart(name):
		return dropRival(j.dir, name)
	}
	return take(f.version, f.Size(), f)
}

// dropRival removes a part whose groups another copy of the folder has sealed first, with other contents. Its pack has not left.
func dropRival(dir, name string) error {
	if name == path.Join(PartsDir, PartName(0)) {
		_ = os.Remove(filepath.Join(dir, sampleFile)) // It is of the same groups, and there may be none.
	}
	return errors.Join(ErrInputChanged, os.Remove(filepath.Join(dir, filepath.FromSlash(name))))
}

// A sharedFile is open, so it stays the version that was checked.
type sharedFile struct {
	*io.SectionReader
	version Version
	close   func()
}

// openShared returns nil for a file that is missing or damaged.
func openShared(dir string, id ident.Job, name string) (*sharedFile, error) {
	file, err := os.Open(filepath.Join(dir, filepath.FromSlash(name)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	f := &sharedFile{close: func() { _ = file.Close() }} // It is only read.
	info, err := file.Stat()
	isSound := false
	if err == nil {
		f.SectionReader = io.NewSectionReader(file, 0, info.Size())
		isSound, err = f.check(id, name)
	}
	if err != nil || !isSound {
		f.close()
		return nil, err
	}
	return f, nil
}

// check sets the version.
func (f *sharedFile) check(id ident.Job, name string) (isSound bool, _ error) {
	whole := io.NewSectionReader(f, 0, f.Size())
	if kindOf(name) != own && !isPart(name) {
		hash, sum := xxh3.New(), crc32.NewIEEE()
		_, err := io.Copy(io.MultiWriter(hash, sum), io.LimitReader(whole, f.Size()-crc32.Size))
		if err != nil {
			return false, err
		}
		saved, err := io.ReadAll(whole)
		f.version = hash.Sum128().Bytes()
		return bytes.Equal(saved, sum.Sum(nil)), err
	}
	data, err := io.ReadAll(whole)
	if err != nil {
		return false, err
	}
	if name == RecordFile {
		var stored storedJob
		if stored, err = decodeRecord(name, data); err == nil {
			stored.Opened, stored.Settled = false, false // The job's status tells.
			data, err = stored.encode()
		}
		f.SectionReader = io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
	}
	f.version = xxh3.Hash128(data).Bytes()
	if p := new(Part); isPart(name) {
		err = p.Decode(id, data)
		f.version = p.digest
	}
	return err == nil, nil
}

// ChangedBySealing names the files other than parts that may change during an upload.
func (j DepositFiles) ChangedBySealing() []string {
	if j.HasRoll() {
		return []string{sampleFile}
	}
	return []string{sampleFile, readingFile}
}
