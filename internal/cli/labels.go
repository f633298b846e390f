package cli

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"capline/internal/base/words"
	"capline/internal/worker/function"
)

// A labelRow is the outcome for one document. Problem says why it has no label, or why the label is in doubt.
type labelRow struct {
	ID      string `json:"id"`
	Label   string `json:"label"`
	Problem string `json:"problem,omitempty"`
}

// A labelReport sums up the rows that a command wrote.
type labelReport struct {
	Documents int              `json:"documents"`
	Labelled  int              `json:"labelled"`
	Problems  int              `json:"problems"`
	Summary   function.Summary `json:"summary"`
	File      string           `json:"file,omitempty"`
}

// labelFlags say where labels go and in what form. The commands results and try share them.
type labelFlags struct {
	path, format string
	summaryOnly  bool
}

func (f *labelFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVarP(&f.path, "output", "o", "", "write the labels to this `file`, and print the summary")
	cmd.Flags().StringVar(&f.format, "format", "", "csv or jsonl (default: by the file's extension; with no file csv, or jsonl with --json)")
	cmd.Flags().BoolVar(&f.summaryOnly, "summary", false, "print the summary and no labels")
	cmd.MarkFlagsMutuallyExclusive("output", "summary")
}

func (f labelFlags) wantsJSON(jsonFlag bool) (bool, error) {
	switch extension := strings.ToLower(filepath.Ext(f.path)); {
	case f.format == "csv" || f.format == "jsonl":
		return f.format == "jsonl", nil
	case f.format != "":
		return false, usageErrorf("--format must be csv or jsonl, not %q", f.format)
	case f.path != "":
		return slices.Contains([]string{".jsonl", ".ndjson", ".json"}, extension), nil
	}
	return jsonFlag, nil
}

// A labelSource passes every row that it has to write, and returns the job's size in documents and its summary.
type labelSource func(write func(labelRow) error) (documents int, summary function.Summary, err error)

// writeLabels sends a source's rows where the flags say, and then shows the summary.
func (a *app) writeLabels(flags labelFlags, source labelSource) (labelReport, error) {
	report := labelReport{File: flags.path}
	asJSON, err := flags.wantsJSON(a.json)
	if err != nil {
		return report, err
	}
	fill := func(w io.Writer) error { return report.fill(w, asJSON, source) }
	switch {
	case flags.summaryOnly:
		err = fill(io.Discard)
	case flags.path != "":
		err = replaceFile(flags.path, fill)
	default:
		if err = fill(a.stdout); err == nil {
			a.notePage(report.print)
		}
		return report, err
	}
	if err != nil {
		return report, err
	}
	return report, a.emit(report, report.print)
}

func (r *labelReport) fill(w io.Writer, asJSON bool, source labelSource) (err error) {
	buffer := bufio.NewWriterSize(w, 64<<10)
	write := func(row labelRow) error { return writeJSON(buffer, row) }
	if !asJSON {
		table, cell := csv.NewWriter(buffer), spreadsheetText
		if isTerminal(w) {
			cell = func(s string) string { return printable(spreadsheetText(s)) }
		}
		write = func(row labelRow) error {
			return table.Write([]string{cell(row.ID), cell(row.Label), cell(row.Problem)})
		}
		if err := write(labelRow{"id", "label", "problem"}); err != nil {
			return err
		}
	}
	r.Documents, r.Summary, err = source(func(row labelRow) error {
		if row.Label != "" {
			r.Labelled++
		}
		if row.Problem != "" {
			r.Problems++
		}
		return write(row)
	})
	if err != nil {
		return err
	}
	return buffer.Flush() // The CSV writer adopted this buffer, so it has none of its own.
}

func (r labelReport) print(p *page) {
	where := ""
	if r.File != "" {
		where = ", in " + r.File
	}
	p.linef("%s of %s labelled%s.", words.Number(r.Labelled), words.Count(r.Documents, "document"), where)
	printSummary(p, r.Summary)
}

// summaryLines bounds the text form of a summary, since a function may give every document its own label.
const summaryLines = 40

func printSummary(p *page, summary function.Summary) {
	for line := range strings.Lines(summary.Text) {
		p.linef("  %s", strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\t", "  "))
	}
	labels := slices.SortedFunc(maps.Keys(summary.Counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(summary.Counts[b], summary.Counts[a]), cmp.Compare(a, b))
	})
	for _, label := range labels[:min(len(labels), summaryLines)] {
		p.row("  "+label, words.Number(summary.Counts[label]))
	}
	if more := len(labels) - summaryLines; more > 0 {
		p.linef("  and %s, which --summary --json lists", words.Count(more, "rarer label"))
	}
}

const formulaStarts = "-=+@\t\r\n＝＋－＠"

var negativeNumber = regexp.MustCompile(`^-[0-9]+(\.[0-9]+)?$`)

// spreadsheetText puts an apostrophe before a cell that a spreadsheet would run as a formula.
func spreadsheetText(cell string) string {
	// Apostrophes are skipped, so that adding one never makes two different cells equal.
	first, _ := utf8.DecodeRuneInString(strings.TrimLeft(cell, "' "))
	if strings.ContainsRune(formulaStarts, first) && !negativeNumber.MatchString(cell) {
		return "'" + cell
	}
	return cell
}

// replaceFile writes a file beside path and renames it, so that a run that fails leaves no half a file that
// could pass for the whole. A device or a pipe is written in place.
func replaceFile(path string, fill func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.Create(path)
		if err != nil {
			return usageErrorf("cannot write the output: %w", err)
		}
		return errors.Join(fill(file), file.Close())
	}
	staged, err := os.CreateTemp(filepath.Dir(path), ".capline-*")
	if err != nil {
		return usageErrorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	if err = fill(staged); err == nil {
		err = staged.Sync()
	}
	if err = errors.Join(err, staged.Close()); err == nil {
		err = os.Rename(staged.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(staged.Name()))
	}
	return nil
}
