package cli

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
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

// isInputOf reports whether a file is a job's input, or one of the documents in its folder. Results may lie among those.
func isInputOf(local *client.Job, path string, file fs.FileInfo) bool {
	for input, read := range savedInputPaths(local) {
		if isFile(input, file) || liesIn(input, path) && !file.ModTime().After(read) && mayHaveFile(local, path) {
			return true
		}
	}
	return false
}

// mayHaveFile goes by the IDs of a folder's documents, which are their paths within it.
func mayHaveFile(local *client.Job, path string) bool {
	path = filepath.ToSlash(path)
	isItsID := func(id string) bool { return strings.HasSuffix(path, "/"+id) }
	for id, err := range local.IDs() {
		if err != nil || isItsID(id) {
			return true
		}
	}
	kept, err := local.KeptIDs()
	return err != nil || slices.ContainsFunc(slices.Concat(kept...), isItsID)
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

// A writing is what a command knows that tells its earlier output from an input.
type writing struct {
	// local is the job's folder, if there is one.
	local *client.Job
	// fields, if set, names those of the command's function. It may be slow.
	fields func() []string
	// read has other files that the command reads.
	read []string
}

// checkOutput lets a command replace only what can be made again: a file that is empty, or holds what a command wrote.
// An input is known neither by its place nor to every job. One that looks like such a file is refused where it is known.
func (a *app) checkOutput(output string, w writing) error {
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
	case slices.ContainsFunc(w.read, func(other string) bool { return isFile(other, file) }):
		what = "read by this command"
	case w.local != nil && isInputOf(w.local, path, file):
		what = "part of the job's input"
	case file.Size() == 0, isStream(a.stdout, file), isStream(a.stderr, file): // Whoever opened a stream chose what becomes of its file.
		return nil
	default:
		return w.checkIsOutput(output)
	}
	return usageErrorf("%s is %s, and would be overwritten: write somewhere else", output, what)
}

func (w writing) checkIsOutput(path string) error {
	var cells map[string]string
	var isOutput bool
	file, err := os.Open(path)
	if err == nil {
		cells, isOutput, err = intake.IsOutput(file)
		_ = file.Close() // It was only read.
	}
	if err != nil {
		return usageErrorf("cannot tell whether %s may be overwritten: write somewhere else, or remove it first: %w", path, err)
	} else if !isOutput || w.hasDocument(cells) {
		return usageErrorf("%s may be an input, and this command would overwrite it: write somewhere else, or remove it first. Only an empty file, earlier results or a saved audit is overwritten", path)
	}
	return nil
}

// hasDocument looks among a row's cells, by their headings, for one that is no field of results.
func (w writing) hasDocument(cells map[string]string) bool {
	if len(cells) == 0 {
		return false
	}
	var suspects []string
	headings := map[uint64][]string{}
	for heading, cell := range cells {
		if intake.NamesContent(heading) {
			suspects = append(suspects, heading)
		} else if text := intake.DigestOf(intake.Document{Bytes: []byte(cell)}).Text; text != 0 {
			headings[text] = append(headings[text], heading)
		}
	}
	if w.local != nil {
		groups, _ := w.local.Roll() // Whatever needs it says what is wrong with it.
		var stamps []intake.Stamp
		for group := range groups {
			stamps = groups.AppendStamps(stamps[:0], group)
			for _, stamp := range stamps {
				suspects = append(suspects, headings[stamp.Text]...)
				delete(headings, stamp.Text)
			}
		}
	}
	if len(suspects) > 0 && w.fields != nil {
		fields := w.fields()
		suspects = slices.DeleteFunc(suspects, func(heading string) bool { return slices.Contains(fields, heading) })
	}
	return len(suspects) > 0
}

// writingFor is for a job whose folder this profile may lack. What fails here is reported by whatever needs it.
func (a *app) writingFor(ctx context.Context, c *client.Client, id client.JobID, read ...string) writing {
	w := writing{read: read}
	if w.local, _ = a.openJob(id); w.local != nil {
		w.fields = func() []string {
			fields, _ := c.Fields(ctx, w.local)
			return fields
		}
	}
	return w
}

// writing is for a command that has no job yet.
func (f functionFlags) writing(ctx context.Context) writing {
	return writing{read: []string{f.path, f.data}, fields: func() []string {
		chosen, err := f.load(ctx, io.Discard)
		if err != nil {
			return nil
		}
		return chosen.program.Fields()
	}}
}
