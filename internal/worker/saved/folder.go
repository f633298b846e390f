package saved

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"capline/internal/base/safefile"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Folder is a Store at a path, with a folder for each task and a file for each entry. It is made when it is first written.
type Folder string

func (f Folder) path(task exchange.Name) string {
	return filepath.Join(string(f), hex.EncodeToString(binary.BigEndian.AppendUint32(task.Job[:], uint32(task.Task))))
}

// Tasks implements Store. It passes over names that are no task's.
func (f Folder) Tasks() (tasks []exchange.Name, _ error) {
	const jobBytes = len(ident.Job{})
	entries, err := os.ReadDir(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name, err := hex.DecodeString(entry.Name()); err == nil && len(name) == jobBytes+4 {
			tasks = append(tasks, exchange.Name{Job: ident.Job(name), Task: ident.Task(binary.BigEndian.Uint32(name[jobBytes:]))})
		}
	}
	return tasks, err
}

// Read implements Store.
func (f Folder) Read(task exchange.Name) (entries [][]byte, _ error) {
	files, failures := os.ReadDir(f.path(task))
	for _, file := range files {
		if file.Type().IsRegular() {
			entry, err := os.ReadFile(filepath.Join(f.path(task), file.Name()))
			entries, failures = append(entries, entry), errors.Join(failures, err)
		}
	}
	return entries, failures
}

// Write implements Store.
func (f Folder) Write(task exchange.Name, number int, entry []byte, durable bool) error {
	path := filepath.Join(f.path(task), strconv.Itoa(number))
	if err := os.MkdirAll(f.path(task), 0o700); err != nil {
		return err
	}
	if !durable {
		return os.WriteFile(path, entry, 0o600)
	}
	if err := safefile.Write(path, entry); err != nil {
		return err
	}
	return errors.Join(safefile.SyncDir(string(f)), safefile.SyncDir(filepath.Dir(string(f))))
}

// Delete implements Store.
func (f Folder) Delete(task exchange.Name) error { return os.RemoveAll(f.path(task)) }

// Clear deletes all.
func (f Folder) Clear() error { return os.RemoveAll(string(f)) }
