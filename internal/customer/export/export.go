// Package export writes rows as CSV, TSV, DAT, JSON Lines or Parquet, so that they read back as they were and no spreadsheet runs one.
// It replaces only files that could be made again.
package export

import (
	"bufio"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"capline/internal/base/terminal"
	"capline/internal/customer/intake"
	"capline/internal/customer/results"
	"capline/internal/customer/validation"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/resultfmt"
	"capline/internal/worker/function"
)

// problemOf says why a document has no label, or why its label is in doubt.
func problemOf(label results.Label) string {
	switch label.State {
	case results.Pending:
		return "no result"
	case results.Failed:
		return label.Failure.String()
	case results.Unreadable:
		return "unreadable: no text was extracted, since it is " + label.Why
	case results.Disputed:
		return "disputed: independent owners later agreed on a different result"
	case results.Unmatched:
		return "unmatched: the function printed a line too few or too many, so this may be another document's label"
	case results.Apart:
		return "apart: labelled without the rest of its family, which was split or which the function could not take whole"
	case results.Uncertain:
		return "uncertain: made again for an earlier run whose results are lost, and the rerun has another label"
	case results.Outdated:
		return "outdated: another batch has changed its text, or its family's members or their texts"
	case results.Unchecked:
		return "unchecked: a merge showed its producer and checker to be one owner"
	}
	return ""
}

// A Report sums up the rows that a command wrote.
type Report struct {
	Documents int `json:"documents"`
	Labelled  int `json:"labelled"`
	// Local counts the labels of a job that this machine computed, and Taken those that volunteers gave an earlier copy.
	Taken    int `json:"taken,omitempty"`
	Local    int `json:"local,omitempty"`
	Problems int `json:"problems"`
	// Renewed counts the rows that a later batch has changed, by adding to their families. RunAgain counts
	// the documents that these jobs ran for that reason, and whose rows are in others.
	Renewed  int `json:"renewed,omitempty"`
	RunAgain int `json:"run_again,omitempty"`
	// Truncated counts the rows whose field "truncated" is true, as a model's is if it read only the document's beginning.
	Truncated int `json:"truncated,omitempty"`
	// Guarded counts the cells that got an apostrophe, so that no spreadsheet runs them.
	Guarded int `json:"guarded_cells,omitempty"`
	// Failed names each document that the function failed on.
	Failed         []failedDocument `json:"failed,omitempty"`
	Summary        function.Summary `json:"summary"`
	SummaryProblem string           `json:"summary_problem,omitempty"`
	// Claimed is no summary of the rows: see [results.Reader.ClaimedSummary].
	Claimed        string        `json:"claimed_summary,omitempty"`
	CombinesDiffer bool          `json:"combines_differ,omitempty"`
	Input          InputReport   `json:"input,omitzero"`
	Lacking        results.Tally `json:"-"`
	// StandIn tells that the built-in classifier made the labels.
	StandIn bool `json:"stand_in,omitempty"`
	// Functions counts the different modules, data and parameters that made the labels, if there are several.
	Functions int `json:"functions,omitempty"`
	functions [][3]ident.Hash
	// Unsound is the first job that has a row with a problem. One that a further run can mend comes before an unreadable file.
	Unsound ident.Job `json:"-"`
	File    string    `json:"file,omitempty"`
	// Fields counts the labels of each field that has them.
	Fields   []FieldCounts `json:"fields,omitempty"`
	Lopsided []Lopsided    `json:"lopsided,omitempty"`
	Sample   *SampleReport `json:"sample,omitempty"`
	// Uncarried counts the rows that the table of carried columns lacks.
	Uncarried         int                 `json:"uncarried,omitempty"`
	Validations       []validation.Report `json:"validations,omitempty"`
	ValidationProblem string              `json:"validation_problem,omitempty"`
	// News is set if the rows are only those after a cursor.
	*results.News
}

// A SampleReport tells that the rows are a random part of an input.
type SampleReport struct {
	Documents int    `json:"documents"`
	Of        int    `json:"of"`
	Seed      uint64 `json:"seed"`
}

type failedDocument struct {
	ID      string `json:"id"`
	Problem string `json:"problem"`
}

// Options say where labels go and in what form. The commands results and try share them.
type Options struct {
	Destination
	Format, IDHeading string
	With              []string
	SummaryOnly       bool
	IDs               IDChoice
	// Claimed is for results alone.
	Claimed bool
	Joined  Joined
	// TablePath and TableOptions say where results finds the Joined columns.
	TablePath    string
	TableOptions intake.Options
}

// FormatFor checks the flags, and returns the format that they choose.
func (f Options) FormatFor(jsonFlag bool) (Format, error) {
	for _, column := range f.With {
		if !slices.Contains([]string{WithFamily, withRun, WithFunction}, column) {
			return "", api.Errorf(api.Invalid, "--with takes family, run and function, not %q", column)
		}
	}
	extension := strings.ToLower(filepath.Ext(f.Name()))
	named, isKnown := FormatOfExtension[extension]
	switch {
	case slices.Contains([]Format{CSV, TSV, DAT, JSONLines, Parquet}, Format(f.Format)):
		return Format(f.Format), nil
	case f.Format != "":
		return "", api.Errorf(api.Invalid, "--format must be csv, tsv, dat, jsonl or parquet, not %q", f.Format)
	case !isKnown:
		return "", api.Errorf(api.Invalid, "capline does not write %s files: end the name in .csv, .tsv, .dat, .jsonl or .parquet, or choose one of those with --format", extension)
	case f.Path == "" && jsonFlag:
		return JSONLines, nil
	}
	return named, nil
}

// A Source has a row for each document.
type Source struct {
	// Fields names the values that the function gives a document besides its label.
	Fields []string
	Schema resultfmt.Schema
	// IDColumn is what the input called its IDs, if anything.
	IDColumn             string
	FamilyOf, FunctionOf func(results.Label) string
	// Table has the columns that Options.Joined names.
	Table Table
	// IDType types Parquet's column of IDs.
	IDType intake.IDType
	// ScratchDir is where rows may wait, if not in the system's temporary folder.
	ScratchDir string
	// examples, if set, gives records that the function makes, which type the fields where rows do not.
	examples func(needsOne bool) ([]function.Record, error)
	// turnTo is told the index of the job whose rows follow.
	turnTo func(job int)
	// series is set if the rows are one of several files.
	series *series
	// ids, if set, has the rows' IDs beforehand. It leaves errors to each.
	IDs iter.Seq[string]
	// Each passes every row to write, and adds the function's own summary of them to the report.
	Each func(report *Report, write func(results.Label) error) error
}

// writeBytes is how much of the rows is written at a time.
const writeBytes = 512 << 10

// Fill writes a source's rows, and counts them in the report.
func (r *Report) Fill(w io.Writer, flags Options, chosen Format, source Source) error {
	joined, err := newJoiner(flags.Joined, source)
	if err != nil {
		return err
	}
	columns, err := flags.layoutOf(source, chosen, joined.extras()...)
	if err == nil {
		err = flags.CheckIDs(chosen, source.IDs)
	}
	if err != nil {
		return err
	}
	r.Summary.Counts = map[string]uint64{}
	widenPipe(w)
	each := func(write func(results.Label) error) error {
		err := source.Each(r, func(label results.Label) error {
			r.count(label)
			r.countChoices(label, source.Schema.Choices)
			if err := joined.see(label, r); err != nil || flags.SummaryOnly {
				return err
			}
			return write(label)
		})
		r.findLopsided(source)
		joined.conclude(r)
		return err
	}
	if chosen == Parquet {
		err := columns.writeParquet(w, source, each)
		source.series.addTo(r.News)
		return err
	}
	buffer := bufio.NewWriterSize(w, writeBytes)
	printer := rowPrinter{rowLayout: columns, format: chosen, sheet: Sheet{IDs: flags.IDs, OnTerminal: terminal.Is(w)}}
	header, err := printer.header()
	if err != nil {
		return err
	}
	_, _ = buffer.Write(header) // An error recurs.
	guarded, err := printer.writeRows(buffer, each)
	if err != nil {
		return err
	}
	source.series.addTo(r.News)
	r.Guarded = printer.sheet.guarded + guarded
	return buffer.Flush()
}

// CheckIDs asks for a choice that the IDs need before any row is made, so that no work is lost and no pipe gets half a table.
func (f Options) CheckIDs(chosen Format, ids iter.Seq[string]) error {
	if ids == nil || f.SummaryOnly || f.IDs.IsSettled() || !chosen.isForSheets() {
		return nil
	}
	for id := range ids {
		if err := f.IDs.Check(id); err != nil {
			return err
		}
	}
	return nil
}

// blame takes the job of a row that is about to be counted.
func (r *Report) blame(job ident.Job, label results.Label) {
	if problemOf(label) != "" && (r.Problems == 0 || r.Problems == r.Lacking.Unreadable && label.State != results.Unreadable) {
		r.Unsound = job
	}
}

func (r *Report) count(label results.Label) {
	r.Documents++
	if label.Label != "" {
		r.Labelled++
		r.Summary.Counts[label.Label]++
		r.countFunction(label)
	}
	if slices.ContainsFunc(label.Fields, func(f function.Field) bool { return f.Name == "truncated" && string(f.Value) == "true" }) {
		r.Truncated++
	}
	r.Lacking.Add(label.State, label.Kept)
	if problemOf(label) != "" {
		r.Problems++
	}
	switch {
	case label.Taken:
		r.Taken++
	case label.State == results.Local:
		r.Local++
	case label.State == results.Failed:
		r.Failed = append(r.Failed, failedDocument{label.ID, problemOf(label)})
	}
}

// An InputReport says with --json what scan says in words.
type InputReport struct {
	Documents int              `json:"documents"`
	Empty     int              `json:"empty_documents,omitempty"`
	Skipped   int              `json:"skipped_files,omitempty"`
	Own       []string         `json:"own_files,omitempty"`
	Columns   intake.Columns   `json:"columns,omitzero"`
	Format    string           `json:"format,omitempty"`
	Extracted intake.Extracted `json:"extracted,omitzero"`
}

// InputReportOf describes a scanned input.
func InputReportOf(in *intake.Input) InputReport {
	return InputReport{in.Documents, in.Empty, in.Skipped, in.Own, in.Columns, in.Format(), in.Extracted}
}

func (r *Report) countFunction(label results.Label) {
	isUnnoted := label.State == results.Local && label.Module == ident.Hash{} // See FunctionOf.
	if f := [3]ident.Hash{label.Module, label.Data, label.Params}; !isUnnoted && !slices.Contains(r.functions, f) {
		r.functions = append(r.functions, f)
		if len(r.functions) > 1 {
			r.Functions = len(r.functions)
		}
	}
}
