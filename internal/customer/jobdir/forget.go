package jobdir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/proto/ident"
)

// A Folder is what can be told of a job's folder without those that it needs.
type Folder struct {
	ID   ident.Job
	Name string
	dir  string
	// needs are the jobs whose documents or results it has.
	needs []ident.Job
}

// Folders lists those under root that have a job's record, even a damaged one, or whose fetching broke off. It leaves out one that has another job's.
func Folders(root string) (folders []Folder, _ error) {
	entries, err := os.ReadDir(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		dir := filepath.Join(root, entry.Name())
		id, notJob := ident.ParseJob(entry.Name())
		data, unread := os.ReadFile(filepath.Join(dir, RecordFile))
		_, neverFetched := os.Stat(filepath.Join(dir, arrivalLockFile))
		if notJob != nil || errors.Is(unread, fs.ErrNotExist) && neverFetched != nil {
			continue
		}
		var stored storedJob
		if json.Unmarshal(data, &stored) != nil || !stored.isSound(data) {
			folders = append(folders, Folder{ID: id, dir: dir})
		} else if stored.ID == id {
			folders = append(folders, Folder{id, stored.Name, dir, []ident.Job{stored.Input, stored.Completes}})
		}
	}
	return folders, err
}

// Forget removes from root the folder of a job that the cluster has deleted, and those of the reruns that needed it,
// which the cluster deletes first. It can be repeated after an interruption.
func Forget(root string, id ident.Job) error {
	folders, err := Folders(root)
	if err != nil {
		return err
	}
	return forget(folders, id)
}

// forget removes a record last, since that is how a folder is found.
func forget(folders []Folder, id ident.Job) error {
	for _, f := range folders {
		if slices.Contains(f.needs, id) {
			if err := forget(folders, f.ID); err != nil {
				return err
			}
		}
	}
	i := slices.IndexFunc(folders, func(f Folder) bool { return f.ID == id })
	if i < 0 {
		return nil
	}
	entries, _ := os.ReadDir(folders[i].dir) // It may be gone already, and any other fault recurs.
	for _, entry := range entries {
		if entry.Name() != RecordFile {
			if err := os.RemoveAll(filepath.Join(folders[i].dir, entry.Name())); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(folders[i].dir)
}
