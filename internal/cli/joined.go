package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"capline/internal/base/blob"
	"capline/internal/customer/export"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
)

// addTableFlags adds those by which a command that reads no documents finds the columns of --carry and --truth.
func addTableFlags(f *export.Options, cmd *cobra.Command) {
	addJoinFlags(f, cmd)
	flags, o := cmd.Flags(), &f.TableOptions
	flags.StringVar(&o.IDColumn, "id-column", "", "`name` of the column of IDs in --input")
	flags.StringVar(&o.Encoding, "encoding", "", "`encoding` of --input, such as windows-1252")
}

// tables looks a document up in each of several batches' inputs, the last first.
type tables []*intake.Lookup

func (t tables) Find(id string) ([]string, error) { return t.first((*intake.Lookup).Find, id) }

func (t tables) FindOrParent(id string) ([]string, error) {
	return t.first((*intake.Lookup).FindOrParent, id)
}

func (t tables) first(find func(*intake.Lookup, string) ([]string, error), id string) (values []string, err error) {
	for i := len(t) - 1; i >= 0 && values == nil && err == nil; i-- {
		values, err = find(t[i], id)
	}
	return values, err
}

func (t tables) close() {
	for _, l := range t {
		l.Close()
	}
}

// openTables returns the one that --input names, or else the jobs' own inputs, read as they were then. It has none if no column is wanted.
func (a *resultCommands) openTables(ctx context.Context, flags export.Options, jobs ...*jobdir.Job) (opened tables, err error) {
	columns := flags.Joined.Columns()
	if len(columns) == 0 {
		return nil, nil
	}
	if flags.TablePath != "" {
		jobs = jobs[:1]
	}
	for _, local := range jobs {
		path, options, err := local.Reading().InputTable(flags.TablePath, flags.TableOptions)
		var next *intake.Lookup
		if err == nil {
			options.Stdin, options.Patience = a.stdin, a.patience
			next, err = intake.OpenLookup(ctx, path, options, columns)
		}
		if err != nil {
			opened.close()
			return nil, errInput(err)
		}
		opened = append(opened, next)
	}
	return opened, nil
}

// openTableOfTry returns the one that --input names, or else the input itself. It has none if no column is wanted.
func (a *resultCommands) openTableOfTry(ctx context.Context, flags export.Options, in *intake.Input) (_ tables, err error) {
	var table *intake.Lookup
	switch columns := flags.Joined.Columns(); {
	case len(columns) == 0:
		return nil, nil
	case flags.TablePath == "":
		table, err = in.Lookup(ctx, columns)
	default:
		table, err = intake.OpenLookup(ctx, flags.TablePath, intake.Options{Stdin: a.stdin, Patience: a.patience}, columns)
	}
	if err != nil {
		return nil, errInput(err)
	}
	return tables{table}, nil
}

// errInput gives a fault in reading an input its exit code.
func errInput(err error) error {
	if errors.Is(err, blob.ErrAway) {
		return exitError{exitUnreachable, err}
	}
	return exitError{exitUsage, err}
}

// writeJobLabels is writeLabels for jobs' rows, with the columns that the flags join to them.
func (a *resultCommands) writeJobLabels(ctx context.Context, flags export.Options, source export.Source, jobs ...*jobdir.Job) (export.Report, error) {
	opened, err := a.openTables(ctx, flags, jobs...)
	if err != nil {
		return export.Report{}, err
	}
	defer opened.close()
	source.Table = opened
	return a.writeLabels(ctx, flags, source)
}
