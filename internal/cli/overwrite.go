package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"capline/client"
	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
)

// inputPathFile, in an upload's folder, has each place where its input was read: the last time, a line break, the path and a zero byte.
// None is dropped, since nothing short of reading it tells a place that has another file now from one that has a copy.
const inputPathFile = "input-path"

// leftOutFile, beside it, names what was last passed over in the input's folder as Capline's own, with zero bytes between.
const leftOutFile = "input-left-out"

func saveInputPath(local *client.Job, path string, leftOut []string) error {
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
	if err = safefile.Write(filepath.Join(local.Dir(), inputPathFile), saved); err != nil || len(leftOut) == 0 && len(savedLeftOut(local)) == 0 {
		return err
	}
	return safefile.Write(filepath.Join(local.Dir(), leftOutFile), []byte(strings.Join(leftOut, "\x00")))
}

func savedLeftOut(local *client.Job) []string {
	saved, _ := os.ReadFile(filepath.Join(local.Input().Dir(), leftOutFile)) // Without it, more is taken for input.
	return strings.FieldsFunc(string(saved), func(r rune) bool { return r == 0 })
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

// isInputOf reports whether a file is a job's input, or one of the documents or shards in its folder. Results may lie among those.
func isInputOf(local *client.Job, path string, file fs.FileInfo) bool {
	for input, read := range savedInputPaths(local) {
		if isFile(input, file) || liesIn(input, path) && !file.ModTime().After(read) && (mayHaveShard(local, input, path) || mayHaveFile(local, path)) {
			return true
		}
	}
	return false
}

// mayHaveShard goes by the name, since a shard's documents have IDs of their own.
func mayHaveShard(local *client.Job, folder, path string) bool {
	name, _ := filepath.Rel(folder, path) // Both are absolute.
	name = filepath.ToSlash(name)
	isHidden := filepath.IsLocal(name) && strings.Contains("/"+name, "/.")
	return intake.MayBeShard(name) && !isHidden && !slices.ContainsFunc(savedLeftOut(local), func(own string) bool { return strings.HasPrefix(name+"/", own+"/") })
}

// mayHaveFile goes by the IDs of a folder's documents, which are their paths within it.
func mayHaveFile(local *client.Job, path string) bool {
	path = filepath.ToSlash(path)
	found, err := hasID(local, func(id string) bool { return strings.HasSuffix(path, "/"+id) })
	return found || err != nil
}

func hasID(local *client.Job, fits func(string) bool) (bool, error) {
	for id, err := range local.IDs() {
		if err != nil || fits(id) {
			return err == nil, err
		}
	}
	kept, err := local.KeptIDs()
	return slices.ContainsFunc(slices.Concat(kept...), fits), err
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
	// idHeading is the one that the command was given, if any.
	idHeading string
	// read has other files that the command reads.
	read []string
}

// checkOutput lets a command replace only what can be made again: a file that is empty, or holds a placeholder or what a command wrote.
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
	case w.isPlaceholder(path, file):
		return nil
	default:
		return w.checkIsOutput(output)
	}
	return usageErrorf("%s is %s, and would be overwritten: write somewhere else", output, what)
}

// isPlaceholder reports whether a file has one short line, such as "pending" or an error, which is no table. It could be one
// document, so it must have a name that texts are not given, and be none of the job's.
func (w writing) isPlaceholder(path string, file fs.FileInfo) bool {
	const short = 1 << 10
	if file.Size() > short || !slices.Contains([]string{".csv", ".tsv", ".tab", ".dat", ".jsonl", ".ndjson", ".bundle"}, strings.ToLower(filepath.Ext(path))) {
		return false
	}
	content, err := os.ReadFile(path)
	mayMarkRows := func(r rune) bool { return r == '{' || r == 'þ' || r == utf8.RuneError || unicode.IsControl(r) }
	if err != nil || bytes.ContainsFunc(bytes.TrimSpace(content), mayMarkRows) {
		return false
	} else if w.local == nil {
		return true
	}
	rows, err := w.rowsWith(string(content))
	return err == nil && len(rows) == 0 && !mayHaveFile(w.local, path)
}

// rowsWith returns the first place in the job's input of each of some texts that its roll has.
func (w writing) rowsWith(texts ...string) (map[string]uint32, error) {
	if w.local == nil {
		return nil, nil
	}
	wanted, rows := map[uint64][]string{}, map[string]uint32{}
	for _, text := range texts {
		if digest := intake.DigestOf(intake.Document{Bytes: []byte(text)}).Text; digest != 0 {
			wanted[digest] = append(wanted[digest], text)
		}
	}
	groups, err := w.local.Roll()
	var stamps []intake.Stamp
	for group := range groups {
		stamps = groups.AppendStamps(stamps[:0], group)
		for _, stamp := range stamps {
			for _, text := range wanted[stamp.Text] {
				if row, found := rows[text]; !found || stamp.Row < row {
					rows[text] = stamp.Row
				}
			}
		}
	}
	return rows, err
}

func (w writing) checkIsOutput(path string) error {
	var row []intake.Cell
	var isOutput bool
	file, err := os.Open(path)
	if err == nil {
		row, isOutput, err = intake.IsOutput(file)
		_ = file.Close() // It was only read.
	}
	if err != nil {
		return usageErrorf("cannot tell whether %s may be overwritten: write somewhere else, or remove it first: %w", path, err)
	} else if !isOutput || w.hasDocument(row) {
		return usageErrorf("%s may be an input, and this command would overwrite it: write somewhere else, or remove it first. Only an empty file, earlier results or a saved audit is overwritten", path)
	}
	return nil
}

// ownCells has what any release writes under these headings, which an input may give to its texts.
var ownCells = map[string]*regexp.Regexp{
	"problem":    regexp.MustCompile(`^($|no result|disputed|unchecked|the function|the input could|machines |owners disagree|(no|unknown) failure)`),
	withRun:      regexp.MustCompile(`^[0-9a-f]*$`),
	withFunction: regexp.MustCompile(`^(built-in|[0-9a-f+]*)$`),
}

// hasDocument looks in every cell of what seems the first row of results, since an input's columns come in any order.
func (w writing) hasDocument(row []intake.Cell) bool {
	if len(row) == 0 {
		return false
	}
	var texts, suspects []string
	for _, cell := range row {
		texts = append(texts, cell.Text)
	}
	rows, _ := w.rowsWith(texts...) // Whatever needs the roll says what is wrong with it.
	id, label, further := row[0], row[1], row[2:]
	for _, cell := range further {
		if id.NamesContent() && cell.NamesID() {
			return true
		}
		form := ownCells[cell.Heading]
		if _, isText := rows[cell.Text]; isText || cell.NamesContent() || form != nil && !form.MatchString(cell.Text) {
			suspects = append(suspects, cell.Heading)
		}
	}
	// Some short text among many may well be a label's name.
	if at, isText := rows[label.Text]; isText && at == 0 {
		return true
	}
	// The IDs of true results may be headed as paths are, and may be the texts themselves, or another job's by chance.
	if _, isText := rows[id.Text]; (isText && !id.NamesID() || id.NamesText() && !intake.IsSameName(id.Heading, w.idHeading)) && !w.isID(id.Text) {
		return true
	}
	if len(suspects) > 0 && w.fields != nil {
		fields := w.fields()
		suspects = slices.DeleteFunc(suspects, func(heading string) bool { return slices.Contains(fields, heading) })
	}
	return len(suspects) > 0
}

func (w writing) isID(text string) bool {
	if w.local == nil {
		return false
	}
	found, _ := hasID(w.local, func(id string) bool { return id == text || spreadsheetText(id) == text }) // What is not known is refused.
	return found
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
func (f functionFlags) writing(ctx context.Context, idHeading string) writing {
	return writing{idHeading: idHeading, read: []string{f.path, f.data}, fields: func() []string {
		chosen, err := f.load(ctx, io.Discard)
		if err != nil {
			return nil
		}
		return chosen.program.Fields()
	}}
}
