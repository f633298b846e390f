package saved

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
)

// A Folder is a Store at a path, with a folder for each task and a file for each entry. It is made when it is first written.
type Folder string

func (f Folder) path(task Task) string {
	return filepath.Join(string(f), hex.EncodeToString(must.Get(binary.Append(nil, binary.BigEndian, task))))
}

// Tasks implements Store. It passes over names that are no task's.
func (f Folder) Tasks() (tasks []Task, _ error) {
	entries, err := os.ReadDir(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var task Task
		if name, err := hex.DecodeString(entry.Name()); err == nil && len(name) == binary.Size(task) {
			must.Get(binary.Decode(name, binary.BigEndian, &task))
			tasks = append(tasks, task)
		}
	}
	return tasks, err
}

// Read implements Store.
func (f Folder) Read(task Task) (entries [][]byte, _ error) {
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
func (f Folder) Write(task Task, number int, entry []byte, durable bool) error {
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
func (f Folder) Delete(task Task) error { return os.RemoveAll(f.path(task)) }

// keptFor is far longer than any shard waits for a task.
const keptFor = 30 * 24 * time.Hour

// Trim deletes the tasks that have gained no entry for a month. Only its shard can close a task, and a shard may be gone for good.
func (f Folder) Trim() error {
	tasks, failures := f.Tasks()
	for _, task := range tasks {
		info, err := os.Stat(f.path(task))
		if err == nil && time.Since(info.ModTime()) > keptFor {
			err = f.Delete(task)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// Clear deletes all.
func (f Folder) Clear() error { return os.RemoveAll(string(f)) }
