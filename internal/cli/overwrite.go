package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/base/safefile"
)

// inputPathFile, in an upload's folder, has each place where its input was read: the last time, a line break, the path and a zero byte.
// None is dropped, since nothing short of reading it tells a place that has another file now from one that has a copy.
const inputPathFile = "input-path"

func saveInputPath(local *client.Job, path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if real, err := filepath.EvalSymlinks(path); err == nil { // The /dev/stdin of another command is another file.
		path = real
	}
	places := savedInputPaths(local)
	places[path] = time.Now()
	var saved []byte
	for path, read := range places {
		saved = fmt.Appendf(saved, "%s\n%s\x00", read.Format(time.RFC3339Nano), path)
	}
	return safefile.Write(filepath.Join(local.Dir(), inputPathFile), saved)
}

func savedInputPaths(local *client.Job) map[string]time.Time {
	saved, _ := os.ReadFile(filepath.Join(local.Input().Dir(), inputPathFile)) // A Go program or an earlier release saved none.
	places := map[string]time.Time{}
	for place := range strings.SplitSeq(string(saved), "\x00") {
		if stamp, path, found := strings.Cut(place, "\n"); found {
			places[path], _ = time.Parse(time.RFC3339Nano, stamp)
		}
	}
	return places
}

// isInputOf reports whether a file is a job's input, or was in its folder of documents. Results may have been put there since.
func isInputOf(local *client.Job, path string, file fs.FileInfo) bool {
	for input, read := range savedInputPaths(local) {
		if isFile(input, file) || liesIn(input, path) && !file.ModTime().After(read) {
			return true
		}
	}
	return false
}

func isFile(path string, file fs.FileInfo) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, file)
}

// liesIn takes a path that is absolute and has no links.
func liesIn(folder, path string) bool {
	info, err := os.Stat(folder)
	for above := filepath.Dir(path); err == nil && above != path; path, above = above, filepath.Dir(above) {
		if isFile(above, info) {
			return true
		}
	}
	return false
}

// isProfiles reports whether capline keeps a file in a profile. None of those is named as a table is, and users put results beside them.
func isProfiles(home, path string, file fs.FileInfo) bool {
	extension := strings.ToLower(filepath.Ext(path))
	if _, isTable := formatOfExtension[extension]; isTable && extension != "" && extension != ".json" || extension == ".bundle" {
		return false
	}
	return extension == ".token" && isFile(filepath.Join(home, filepath.Base(path)), file) ||
		slices.ContainsFunc([]string{"jobs", "sent", "old-tokens", "placers", "worker", "cluster"}, func(name string) bool { return liesIn(filepath.Join(home, name), path) })
}

// checkOutput refuses to replace a file of the profile, one that the command reads, or the input of a job, if local is not nil.
func (a *app) checkOutput(output string, local *client.Job, read ...string) error {
	file, err := os.Stat(output)
	if err != nil || !file.Mode().IsRegular() {
		return nil // Nothing is lost.
	}
	path, _ := filepath.Abs(output) // If it fails, the file lies in no folder.
	path, _ = filepath.EvalSymlinks(path)
	var what string
	switch home, err := a.profile(); {
	case err == nil && isProfiles(home.Dir, path, file):
		what = "one of your profile's own files"
	case slices.ContainsFunc(read, func(other string) bool { return isFile(other, file) }):
		what = "read by this command"
	case local != nil && isInputOf(local, path, file):
		what = "part of the job's input"
	default:
		return nil
	}
	return usageErrorf("%s is %s, and would be overwritten: write somewhere else", output, what)
}

// checkOutputFor is checkOutput for a job whose folder this profile may lack.
func (a *app) checkOutputFor(output string, id client.JobID, read ...string) error {
	local, _ := a.openJob(id) // Whatever needs the folder says what is wrong with it.
	return a.checkOutput(output, local, read...)
}
