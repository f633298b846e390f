package export

import (
	"cmp"
	"context"
	"iter"
	"reflect"
	"slices"
	"strings"
	"sync"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// The columns that --with adds.
const (
	WithFamily   = "family"
	withRun      = "run"
	WithFunction = "function"
)

// layoutOf gives an overlay's ID column the input's name, by which a review platform matches it. Scripts read CSV
// and JSON Lines, whose names stay the same for every input.
func (f Options) layoutOf(source Source, chosen Format, carried ...extra) (rowLayout, error) {
	l := rowLayout{idName: "id", fields: source.Fields}
	if f.takesInputsHeading(chosen) {
		names := strings.Split(source.IDColumn, jobdir.IDColumnSeparator)
		for _, name := range names {
			if !intake.IsSameName(cmp.Or(name, l.idName), cmp.Or(names[0], l.idName)) {
				return l, api.Errorf(api.Invalid, "some IDs are from column %q and others from %q, and a review platform matches an overlay by one heading: write each apart, or name it with --id-heading",
					cmp.Or(names[0], l.idName), cmp.Or(name, l.idName))
			}
		}
		l.idName = cmp.Or(names[0], l.idName)
	}
	l.idName = cmp.Or(f.IDHeading, l.idName)
	names := append([]string{l.idName, "label", "problem"}, l.fields...)
	for _, name := range f.With {
		l.extras = append(l.extras, extra{name, map[string]func(results.Label) string{WithFamily: source.FamilyOf, withRun: runOf, WithFunction: source.FunctionOf}[name]})
		names = append(names, name)
	}
	for _, e := range carried {
		l.extras, names = append(l.extras, e), append(names, e.name)
	}
	for i, name := range names {
		if slices.ContainsFunc(names[:i], func(other string) bool { return words.Fold(other) == words.Fold(name) }) {
			return l, api.Errorf(api.Invalid, "two columns would be named %q: choose others with --id-heading, --with or --carry", name)
		}
	}
	return l, nil
}

func (f Options) takesInputsHeading(chosen Format) bool {
	return (chosen == DAT || chosen == TSV) && f.IDHeading == ""
}

// needsOrigin spares a read of a few new rows a file that grows with the whole job.
func (f Options) needsOrigin() bool {
	chosen, err := f.FormatFor(false)
	return err != nil || f.takesInputsHeading(chosen) || f.Wants(WithFamily)
}

// Wants reports whether a further column was asked for.
func (f Options) Wants(column string) bool { return slices.Contains(f.With, column) }

func runOf(label results.Label) string {
	if label.Label == "" || label.Run == (ident.Job{}) {
		return ""
	}
	return label.Run.String()
}

// FunctionOf is empty for a label that an earlier release made on this machine, since it did not note the module.
func FunctionOf(label results.Label, own spec.Spec) string {
	switch {
	case label.Params != ident.Hash{}:
		return label.Module.String() + "+" + label.Data.String() + "+" + label.Params.String()
	case label.Data != ident.Hash{}:
		return label.Module.String() + "+" + label.Data.String()
	case label.Module != ident.Hash{}:
		return label.Module.String()
	case label.Label == "" || label.State == results.Local && !own.IsBuiltIn():
		return ""
	}
	return "built-in"
}

// SourceOf reads the labels of one job or of a matter's batches, and the summary of just those.
func SourceOf(ctx context.Context, reader *results.Reader, flags Options, jobs ...*jobdir.Job) (source Source, err error) {
	if flags.Wants(WithFamily) && !slices.ContainsFunc(jobs, func(j *jobdir.Job) bool { return !j.Reading().LacksFamilyColumn() }) {
		return source, api.Errorf(api.Invalid, "job %s was read with no family column: leave %s out of --with", words.ShortID(jobs[0].ID()), WithFamily)
	}
	origins, idColumns := make([]jobdir.Origin, len(jobs)), []string{}
	source.IDType, source.ScratchDir = intake.AnyIntegerIDs, jobs[0].Dir()
	for i, local := range jobs {
		idType, err := local.Reading().IDType()
		if err != nil {
			return source, err
		} else if local.Reading().IsInput(flags.Path) || flags.liesIn(local.Reading().InputObject()) {
			return source, api.Errorf(api.Invalid, "%s is the input of job %s, and this command would overwrite it: write somewhere else", flags.Name(), words.ShortID(local.ID()))
		}
		source.IDType &= idType
		program, err := local.Code().Program(ctx)
		if err != nil {
			return source, err
		}
		fields := program.Fields()
		if flags.needsOrigin() {
			origins[i], err = local.Contents().LoadOrigin(flags.Wants(WithFamily))
			if err != nil {
				return source, err
			}
		}
		switch {
		case i > 0 && !slices.Equal(fields, source.Fields):
			return source, api.Errorf(api.Invalid, "job %s has the fields %q and job %s has %q, so they cannot share a file: read each by itself, or rerun one with the other's function", words.ShortID(jobs[0].ID()), source.Fields, words.ShortID(local.ID()), fields)
		case program.HasVectors() && local.Terms().Function.Data != jobs[0].Terms().Function.Data && !flags.Wants(WithFunction) && !flags.Wants(withRun):
			return source, api.Errorf(api.Invalid, "jobs %s and %s ran different models or data, so their vectors cannot be compared: write each apart, or pass --with function to tell their rows apart",
				words.ShortID(jobs[0].ID()), words.ShortID(local.ID()))
		case flags.Wants(WithFamily) && origins[i].Families == nil:
			return source, api.Errorf(api.Invalid, "job %s kept no names of families, since a Go program or an earlier capline submitted it: leave %s out of --with", words.ShortID(local.ID()), WithFamily)
		}
		if schema := function.SchemaOf(program); i == 0 {
			source.Schema = schema
		} else if !reflect.DeepEqual(schema.Choices, source.Schema.Choices) { // One job's scores are not in the order of the other's labels.
			source.Schema.Choices = nil
		}
		source.Fields, idColumns = fields, append(idColumns, origins[i].IDColumn)
	}
	source.IDColumn = strings.Join(idColumns, jobdir.IDColumnSeparator)
	source.IDs = idsOfJobs(jobs)
	source.examples = func(needsOne bool) ([]function.Record, error) { return jobs[0].Tester().Examples(ctx, needsOne) }
	current := 0
	batchesOnce := sync.OnceValues(func() (*results.Batches, error) { return reader.BatchesOf(ctx, jobs) })
	if flags.Wants(WithFamily) {
		batches, err := batchesOnce()
		if err != nil {
			return source, err
		}
		familyOf := batches.Families(origins)
		source.FamilyOf = func(label results.Label) string { return familyOf(current, label.ID) }
	}
	source.FunctionOf = func(label results.Label) string { return FunctionOf(label, jobs[current].Terms().Function) }
	source.turnTo = func(job int) { current = job }
	source.Each = func(report *Report, write func(results.Label) error) error {
		if len(jobs) > 1 && !flags.Wants(withRun) {
			write = onceEach(write, jobs, &current)
		}
		batches, err := batchesOnce()
		if err != nil {
			return err
		}
		var texts []string
		for i, local := range jobs {
			current = i
			summary, err := reader.ReadAmong(ctx, batches, local, func(label results.Label) error {
				report.blame(local.ID(), label)
				return write(label)
			})
			if err == nil && flags.Claimed {
				var claimed string
				claimed, err = reader.ClaimedSummary(ctx, local)
				report.Claimed += claimed
			}
			if err != nil {
				return err
			}
			texts, report.SummaryProblem = append(texts, summary.Text), cmp.Or(report.SummaryProblem, summary.TextProblem)
			report.StandIn = report.StandIn || local.Terms().Function.IsBuiltIn()
			report.CombinesDiffer = report.CombinesDiffer || summary.CombinesDiffer
		}
		report.Renewed, report.RunAgain = batches.Renewed, batches.Missed()
		if report.SummaryProblem == "" {
			report.Summary.Text, err = reader.JoinTexts(ctx, jobs, texts)
			if err != nil {
				report.SummaryProblem = err.Error()
			}
		}
		return nil
	}
	return source, nil
}

// onceEach stops at an ID that two jobs have, since a platform would refuse the file or keep either label.
func onceEach(write func(results.Label) error, jobs []*jobdir.Job, current *int) func(results.Label) error {
	seen := map[uint64]int32{}
	return func(label results.Label) error {
		digest := intake.DigestOfID([]byte(label.ID))
		if earlier, found := seen[digest]; found && int(earlier) != *current {
			return api.Errorf(api.Invalid, "document %q is in both job %s and job %s: name one run of each upload, pass --one-matter if the later batch corrects the earlier, or pass --with run for a row from each",
				label.ID, words.ShortID(jobs[earlier].ID()), words.ShortID(jobs[*current].ID()))
		}
		seen[digest] = int32(*current)
		return write(label)
	}
}

func idsOfJobs(jobs []*jobdir.Job) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, local := range jobs {
			for id, err := range local.Contents().IDs() {
				if err != nil || !yield(id) {
					return
				}
			}
			kept, _ := local.Contents().KeptIDs() // Reading the rows reports it.
			if slices.ContainsFunc(slices.Concat(kept...), func(id string) bool { return !yield(id) }) {
				return
			}
		}
	}
}

// IDsOfInput is a Source's IDs for rows that have no job.
func IDsOfInput(ctx context.Context, in *intake.Input) iter.Seq[string] {
	return func(yield func(string) bool) {
		for docs, err := range in.All(ctx) {
			if err != nil || slices.ContainsFunc(docs, func(doc intake.Document) bool { return !yield(doc.ID) }) {
				return
			}
		}
	}
}
