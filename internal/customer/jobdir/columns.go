package jobdir

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"sync"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/included"
	"capline/internal/worker/function"
)

// CheckColumns refuses a function that cannot read documents with these included columns, or that needs another.
func CheckColumns(program function.Program, names []string) error {
	schema := function.SchemaOf(program)
	if len(names) > 0 && !schema.TakesColumns {
		return api.Errorf(api.Invalid, `the documents have the included columns %q, which only a model reads, or a module that declares "takes_columns"`, names)
	}
	for _, name := range schema.Columns {
		if !slices.Contains(names, name) {
			return api.Errorf(api.Invalid, "the parameters place {%s}, which is not among the included columns %q: a submit or a try takes it with --include-column %[1]q, and a brace that is only text is written {{ or }}",
				name, names)
		}
	}
	return nil
}

// checkColumns holds a later function to the upload's.
func checkColumns(ctx context.Context, next Function, names []string) error {
	program, err := next.Load(ctx)
	if err != nil {
		return err
	}
	return CheckColumns(program, names)
}

// newColumnsCheck holds each of a program's documents to the function and to the first document, and records their columns for later runs.
// It is safe for concurrent use.
func (j Reading) newColumnsCheck(program function.Program) func(id string, columns included.Columns) error {
	var (
		once  sync.Once
		first []string
		err   error
	)
	return func(id string, columns included.Columns) error {
		names := slices.Sorted(maps.Keys(columns))
		once.Do(func() {
			if first, err = names, CheckColumns(program, names); err == nil && len(names) > 0 {
				err = j.noteIncluded(names)
			}
		})
		if err == nil && !slices.Equal(names, first) {
			return api.Errorf(api.Invalid, "document %q has the columns %q, and another has %q: give every document the same, if only empty", id, names, first)
		}
		return err
	}
}

func (j Reading) noteIncluded(names []string) error {
	return j.amendReading(func(read *reading) bool {
		isNew := !slices.Equal(read.Included, names)
		read.Included = names
		return isNew
	})
}

// Included names the columns that the job's upload has sealed with each text.
func (j Reading) Included() ([]string, error) {
	read, err := j.checkedReading()
	return read.Included, err
}

// InputTable returns where other columns of the job's documents are, and how to read them. That is the job's own input, unless a path is given.
func (j Reading) InputTable(path string, given intake.Options) (string, intake.Options, error) {
	read, err := j.checkedReading()
	if err != nil || path != "" && !j.IsInput(path) {
		return path, given, err
	}
	if _, err := os.Stat(cmp.Or(path, read.File.Path)); err != nil {
		return "", given, api.Errorf(api.Invalid, "the input of job %s was no single file of this machine, or has moved: name a table with its IDs and those columns with --input", words.ShortID(j.ID()))
	}
	options := read.Dialect.Options()
	options.IDColumn, options.Encoding = cmp.Or(given.IDColumn, options.IDColumn), cmp.Or(given.Encoding, options.Encoding)
	return cmp.Or(path, read.File.Path), options, nil
}
