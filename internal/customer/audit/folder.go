package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"capline/internal/base/safefile"
)

const checkpointSuffix = ".checkpoint"

// A Folder is where a customer keeps what audits of one job have seen, so that the cluster cannot take it back.
type Folder string

// Checkpoints returns those that were kept.
func (f Folder) Checkpoints() ([]Checkpoint, error) {
	entries, err := os.ReadDir(string(f))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var kept []Checkpoint
	for _, entry := range entries {
		// A name with a dot in front is the metadata that macOS leaves beside a copied file.
		if name := entry.Name(); strings.HasSuffix(name, checkpointSuffix) && !strings.HasPrefix(name, ".") {
			checkpoint, err := ReadCheckpoint(filepath.Join(string(f), name))
			if err != nil {
				return nil, err
			}
			kept = append(kept, checkpoint)
		}
	}
	return kept, nil
}

// Keep saves what an audit saw, and returns the path. After a failure that is the whole bundle, as evidence.
// Otherwise it is the checkpoint, which replaces the compared ones, since it commits to all that they did.
func (f Folder) Keep(report *Report, bundle *Bundle, compared []Checkpoint) (string, error) {
	sum := sha256.Sum256(bundle.checkpoints())
	stem := filepath.Join(string(f), fmt.Sprintf("%d-%x", report.Records, sum[:6]))
	path := stem + checkpointSuffix
	if report.Checkpoint != "" {
		if err := safefile.Write(path, bundle.checkpoints()); err != nil {
			return "", err
		}
	}
	if report.Verdict == Failed {
		return stem + ".bundle", safefile.Write(stem+".bundle", bundle.Encode())
	}
	if report.needsOlder {
		return path, nil
	}
	for _, older := range compared {
		if older.Source != path {
			if err := os.Remove(older.Source); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return "", err
			}
		}
	}
	return path, nil
}
