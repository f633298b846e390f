package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"capline/client"
	"capline/internal/base/safefile"
)

// The cluster forgets a job's name as it takes the deletion on, and the job's folder goes then too. So that the same command
// can be repeated, the profile has a file for each deletion that it left pending, with what the job was called.
// The command's own error gives the ID, so nothing fails for want of that file.

func (a *jobFolders) deletionsDir() (string, error) {
	p, err := a.profile()
	if err != nil {
		return "", err
	}
	return filepath.Join(p.Dir, "deleting"), nil
}

func (a *jobFolders) noteDeletion(id client.JobID, called string, pending bool) {
	isNamed := func(j client.JobStatus) bool { return j.ID == id && !strings.HasPrefix(id.String(), j.Name) }
	dir, err := a.deletionsDir()
	switch {
	case err != nil:
	case !pending:
		_ = os.Remove(filepath.Join(dir, id.String()))
	case called != id.String() && !slices.ContainsFunc(a.pendingDeletions(), isNamed) && safefile.MkdirAll(dir) == nil:
		_ = safefile.Write(filepath.Join(dir, id.String()), []byte(called))
	}
}

// pendingDeletions gives only each job's ID and name.
func (a *jobFolders) pendingDeletions() (jobs []client.JobStatus) {
	dir, err := a.deletionsDir()
	if err != nil {
		return nil
	}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if id, err := client.ParseJobID(file.Name()); err == nil {
			called, _ := os.ReadFile(filepath.Join(dir, file.Name()))
			jobs = append(jobs, client.JobStatus{ID: id, Name: string(called)})
		}
	}
	return jobs
}
