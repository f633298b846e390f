package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"capline/internal/lab/drill/history"
)

const (
	summaryName = "summary.json"
	workName    = "drill-work"
)

// A folder is a drill's output. It may hold other things, which are left alone.
type folder string

// work holds what the drill needs only while it runs.
func (f folder) work() string { return filepath.Join(string(f), workName) }

// prepare clears away an earlier drill's output, which could otherwise pass for this one's.
func (f folder) prepare() error {
	err := errors.Join(os.MkdirAll(string(f), 0o755), os.RemoveAll(f.work()))
	for _, name := range f.matching(".", append([]string{summaryName, "ledger-*.log", "placer-*.log", "slice-*.log"}, history.CSVPatterns...)...) {
		err = errors.Join(err, os.Remove(name))
	}
	if err = errors.Join(err, os.Mkdir(f.work(), 0o700)); err != nil {
		return fmt.Errorf("cannot use %s for the output: %w", f, err)
	}
	return nil
}

func (f folder) matching(dir string, patterns ...string) (paths []string) {
	dir = filepath.Join(string(f), dir)
	for _, pattern := range patterns {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // it fails only on a malformed pattern
		for _, name := range names {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

func (f folder) writeSummary(summary *Summary) error {
	data, err := json.MarshalIndent(summary, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(string(f), summaryName), append(data, '\n'), 0o644)
}

// tidy keeps the logs and, unless told to keep that too, removes the rest of the work.
func (f folder) tidy(keep bool) (err error) {
	for _, log := range f.matching(workName, "*.log") {
		err = errors.Join(err, os.Rename(log, filepath.Join(string(f), filepath.Base(log))))
	}
	if keep {
		return err
	}
	return errors.Join(err, os.RemoveAll(f.work()))
}
