package backup

import (
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/setup"
)

// A store that loses its last writes may damage the marks too, and then the cluster must be restored. So a salvage
// takes along the ledgers' copies of recent blobs, and the restored ledgers write back those that their directory wants.

const copyPrefix = "copy-"

func (f folder) copyNamed(name string) sealedFile {
	return sealedFile{f.vault, filepath.Join(f.dir, copyPrefix+name), "backup " + f.ID + ", copy " + name}
}

func (f folder) saveCopies(disks []setup.LedgerConfig) error {
	paths := map[string]string{}
	for _, disk := range disks {
		for _, path := range escrow.SoundFiles(disk.CopiesDir()) {
			paths[filepath.Base(path)] = path
		}
	}
	saving := manyAtOnce()
	for name, path := range paths {
		saving.Go(func() error {
			return f.copyNamed(name).save(func(w io.Writer) error {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer func() { _ = file.Close() }()
				_, err = io.Copy(w, file)
				return err
			})
		})
	}
	return saving.Wait()
}

// manyAtOnce lets files share the disk's syncs. Large results leave thousands of copies, and the cluster is down meanwhile.
func manyAtOnce() *errgroup.Group {
	const files = 64
	group := new(errgroup.Group)
	group.SetLimit(files)
	return group
}

// eachCopy visits them side by side.
func (f folder) eachCopy(visit func(name string, content io.Reader) error) error {
	files, err := os.ReadDir(f.dir)
	if err != nil {
		return err
	}
	visits := manyAtOnce()
	for _, file := range files {
		if name, isCopy := strings.CutPrefix(file.Name(), copyPrefix); isCopy {
			visits.Go(func() error {
				return f.copyNamed(name).load(func(content io.Reader) error { return visit(name, content) })
			})
		}
	}
	return visits.Wait()
}

func (f folder) checkCopies() error {
	return f.eachCopy(func(_ string, content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
}

// handOutCopies gives all to each of the ledgers in dir, since whichever leads the directory reads them before the cluster opens.
func (f folder) handOutCopies(dir string) error {
	servers, err := os.ReadDir(dir)
	for _, server := range servers {
		if strings.HasPrefix(server.Name(), "ledger-") && err == nil {
			err = f.giveCopies(filepath.Join(dir, server.Name()))
		}
	}
	return err
}

func (f folder) giveCopies(ledger string) error {
	config, err := setup.LoadLedger(ledger)
	if err != nil {
		return err
	}
	return f.eachCopy(func(name string, content io.Reader) error {
		return safefile.WriteFrom(filepath.Join(config.CopiesDir(), name), content)
	})
}
