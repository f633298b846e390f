package backup

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/must"
	"capline/internal/proto/layout"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/setup"
)

// A store may lose its last writes together with the ledgers' disks. So a backup
// takes along the ledgers' copies of recent blobs, and the restored ledgers write back those that their directory wants.

const copyPrefix = "copy-"

// copiesPatience is how long their download may make no headway. A ledger first reads them all.
const copiesPatience = time.Minute

// copiesToSpare is how many ledgers a backup can do without, since two keep each copy.
const copiesToSpare = 1

func (f folder) copyNamed(name string) sealedFile {
	return sealedFile{f.vault, filepath.Join(f.dir, copyPrefix+name), "backup " + f.ID + ", copy " + name}
}

// downloadCopies asks each ledger that answers.
func (f folder) downloadCopies(ctx context.Context, ledgers *mesh.Mesh, health layout.Health) error {
	had := map[string]bool{}
	var failures []error
	for _, node := range health.Nodes {
		if node.Error != "" || node.Protocol < replica.Protocol { // An earlier release does not give them.
			continue
		}
		if err := f.downloadCopiesOf(ctx, ledgers, node.Addr, had); err != nil {
			failures = append(failures, fmt.Errorf("ledger %d does not give its copies of recent blobs: %w", node.ID, err))
		}
	}
	if len(failures) > copiesToSpare {
		return errors.Join(failures...)
	}
	return nil
}

func (f folder) downloadCopiesOf(ctx context.Context, ledgers *mesh.Mesh, addr string, had map[string]bool) error {
	ctx, cancel := headway.Within(ctx, copiesPatience)
	defer cancel()
	stream, err := ledgers.Stream(ctx, addr, mesh.CopiesPath, must.Get(json.Marshal(had)))
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for files := tar.NewReader(headway.Reader(ctx, stream)); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		file := f.copyNamed(filepath.Base(header.Name))
		err = file.save(func(w io.Writer) error {
			_, err := io.CopyN(w, files, header.Size)
			return err
		})
		if err != nil {
			return errors.Join(err, os.Remove(file.path))
		}
		had[header.Name] = true
	}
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

// giveCopies is for each restored ledger, since whichever leads the directory reads them before the cluster opens.
func (f folder) giveCopies(ledger setup.LedgerConfig) error {
	return f.eachCopy(func(name string, content io.Reader) error {
		return safefile.WriteFrom(filepath.Join(ledger.CopiesDir(), name), content)
	})
}
