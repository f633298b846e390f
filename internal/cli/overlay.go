package cli

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

// The columns that --with adds.
const (
	withFamily   = "family"
	withRun      = "run"
	withFunction = "function"
)

// idColumnSeparator joins the names of all columns that gave an ID. No heading has it.
const idColumnSeparator = "\x00"

// layoutOf gives an overlay's ID column the input's name, by which a review platform matches it. Scripts read CSV
// and JSON Lines, whose names stay the same for every input.
func (f labelFlags) layoutOf(source labelSource, chosen format) (rowLayout, error) {
	l := rowLayout{idName: "id", fields: source.fields}
	if (chosen == datFormat || chosen == tsvFormat) && f.idHeading == "" {
		names := strings.Split(source.idColumn, idColumnSeparator)
		for _, name := range names {
			if !intake.IsSameName(cmp.Or(name, l.idName), cmp.Or(names[0], l.idName)) {
				return l, usageErrorf("some IDs are from column %q and others from %q, and a review platform matches an overlay by one heading: write each apart, or name it with --id-heading",
					cmp.Or(names[0], l.idName), cmp.Or(name, l.idName))
			}
		}
		l.idName = cmp.Or(names[0], l.idName)
	}
	l.idName = cmp.Or(f.idHeading, l.idName)
	names := append([]string{l.idName, "label", "problem"}, l.fields...)
	for _, name := range f.with {
		l.extras = append(l.extras, extra{name, map[string]func(results.Label) string{withFamily: source.familyOf, withRun: runOf, withFunction: source.functionOf}[name]})
		names = append(names, name)
	}
	for i, name := range names {
		if slices.ContainsFunc(names[:i], func(other string) bool { return words.Fold(other) == words.Fold(name) }) {
			return l, usageErrorf("two columns would be named %q: choose others with --id-heading or --with", name)
		}
	}
	return l, nil
}

func (f labelFlags) wants(column string) bool { return slices.Contains(f.with, column) }

func runOf(label results.Label) string {
	if label.Label == "" || label.Run == (client.JobID{}) {
		return ""
	}
	return label.Run.String()
}

// functionOf is empty for a label that an earlier release made on this machine, since it did not note the module.
func functionOf(label results.Label, own client.Function) string {
	switch {
	case label.Data != client.Hash{}:
		return label.Module.String() + "+" + label.Data.String()
	case label.Module != client.Hash{}:
		return label.Module.String()
	case label.Label == "" || label.State == results.Local && !own.IsBuiltIn():
		return ""
	}
	return "built-in"
}

// clusterLabels reads the labels of one job or of a matter's batches, and the summary of just those.
func clusterLabels(ctx context.Context, c *client.Client, flags labelFlags, jobs ...*jobdir.Job) (source labelSource, err error) {
	if flags.wants(withFamily) && !slices.ContainsFunc(jobs, func(j *jobdir.Job) bool { return !j.LacksFamilyColumn() }) {
		return source, usageErrorf("job %s was read with no family column: leave %s out of --with", words.ShortID(jobs[0].ID()), withFamily)
	}
	origins, idColumns := make([]origin, len(jobs)), []string{}
	for i, local := range jobs {
		fields, err := c.Reader().Fields(ctx, local)
		if err != nil {
			return source, err
		}
		if origins[i], err = loadOrigin(local, flags.wants(withFamily)); err != nil {
			return source, err
		}
		switch {
		case i > 0 && !slices.Equal(fields, source.fields):
			return source, usageErrorf("job %s has the fields %q and job %s has %q, so they cannot share a file", words.ShortID(jobs[0].ID()), source.fields, words.ShortID(local.ID()), fields)
		case flags.wants(withFamily) && origins[i].families == nil:
			return source, usageErrorf("job %s kept no names of families, since a Go program or an earlier capline submitted it: leave %s out of --with", words.ShortID(local.ID()), withFamily)
		}
		source.fields, idColumns = fields, append(idColumns, origins[i].idColumn)
	}
	source.idColumn = strings.Join(idColumns, idColumnSeparator)
	source.ids = idsOfJobs(jobs)
	current := 0
	source.familyOf = func(label results.Label) string { return origins[current].familyOf(label.ID) }
	source.functionOf = func(label results.Label) string { return functionOf(label, jobs[current].Terms().Function) }
	source.each = func(report *labelReport, write func(results.Label) error) error {
		if len(jobs) > 1 && !flags.wants(withRun) {
			write = onceEach(write, jobs, &current)
		}
		var texts []string
		for i, local := range jobs {
			current = i
			summary, err := c.Reader().Read(ctx, local, write)
			if err == nil && flags.claimed {
				var claimed string
				claimed, err = c.Reader().ClaimedSummary(ctx, local)
				report.Claimed += claimed
			}
			if err != nil {
				return err
			}
			if report.Problems > 0 && report.unsound == (client.JobID{}) {
				report.unsound = local.ID()
			}
			texts, report.SummaryProblem = append(texts, summary.Text), cmp.Or(report.SummaryProblem, summary.TextProblem)
			report.StandIn = report.StandIn || local.Terms().Function.IsBuiltIn()
			report.CombinesDiffer = report.CombinesDiffer || summary.CombinesDiffer
		}
		if report.SummaryProblem == "" {
			var err error
			if report.Summary.Text, err = c.Reader().JoinTexts(ctx, jobs, texts); err != nil {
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
			return usageErrorf("document %q is in both job %s and job %s: name one run of each upload, or pass --with run for a row from each",
				label.ID, words.ShortID(jobs[earlier].ID()), words.ShortID(jobs[*current].ID()))
		}
		seen[digest] = int32(*current)
		return write(label)
	}
}

func idsOfJobs(jobs []*jobdir.Job) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, local := range jobs {
			for id, err := range local.IDs() {
				if err != nil || !yield(id) {
					return
				}
			}
			kept, _ := local.KeptIDs() // Reading the rows reports it.
			if slices.ContainsFunc(slices.Concat(kept...), func(id string) bool { return !yield(id) }) {
				return
			}
		}
	}
}

func idsOfInput(ctx context.Context, in *intake.Input) iter.Seq[string] {
	return func(yield func(string) bool) {
		for docs, err := range in.All(ctx) {
			if err != nil || slices.ContainsFunc(docs, func(doc intake.Document) bool { return !yield(doc.ID) }) {
				return
			}
		}
	}
}
