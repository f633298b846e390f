package intake

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
)

// A collection is an input that has native files, a mailbox or an archive. Nobody can be asked to mend each of its files,
// so one that cannot be read gets a row with a problem. Elsewhere such a file shows that the input is not what was meant.

// An unfit file is no text, or is not one document.
type unfit struct {
	// refusal is for a function that cannot be given a row with a problem, and why is that problem.
	refusal error
	why     string
	// isNative tells that the file makes its input a collection.
	isNative bool
}

func (u *unfit) Error() string { return u.refusal.Error() }
func (u *unfit) Unwrap() error { return u.refusal }

// mayExtract reports whether the function can be given extracted text.
func (o Options) mayExtract() bool { return o.Extract || o.ExtractCollections }

var nativeExtensions = strings.Fields(".pdf .doc .docx .xls .xlsx .ppt .pptx")

func isNamedAsNative(name string) bool {
	return slices.Contains(nativeExtensions, strings.ToLower(path.Ext(name)))
}

// listStrayTables takes a collection's Parquet files, and its JSON that does not begin as several documents, for files like any other.
func (s *source) listStrayTables(w io.Writer) (err error) {
	if !s.options.mayExtract() || s.options.namesColumns() || !s.namesNatives && len(s.opened.mailboxes) == 0 {
		return nil
	}
	s.shards = slices.DeleteFunc(s.shards, func(file shard) bool {
		isStray := file.isParquet || file.rows != manyRows || s.readShard(file.name, func(text io.Reader) error {
			line, _, err := (&lineReader{buffer: bufio.NewReader(text)}).nextRecord()
			if parser := (&jsonParser{options: s.options}); err == nil && parser.isObject(line) {
				return parser.recordOf(line, 0).problem
			}
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}) != nil
		if isStray {
			err = cmp.Or(err, s.listFile(w, file.name))
		}
		return isStray
	})
	return err
}

// excuses collects the scan's unfit files.
type excuses struct {
	isCollection bool
	// refusals are the first few, for an input that turns out to be no collection, or to have nothing else.
	refusals []error
	// blank counts those that the scan took for empty.
	count, blank int
}

// excuse takes the row that is about to be kept.
func (s *scanner) excuse(offset int64, u *unfit, found *summary) {
	e := &s.excuses
	e.isCollection = e.isCollection || u.isNative
	if u.why == "" { // An extractor takes it.
		return
	}
	found.isExtracted = true
	s.extraction().unreadable[s.in.Rows()] = u.why
	e.count++
	if found.digest.Text == 0 {
		e.blank++
	}
	if len(e.refusals) < maxProblems {
		e.refusals = append(e.refusals, fmt.Errorf("%s: %w", s.in.source.locate(offset), u))
	}
}

// settleExcuses comes after the last row.
func (s *scanner) settleExcuses() {
	e, o := &s.excuses, &s.in.source.opened
	e.isCollection = e.isCollection || len(o.mailboxes) > 0
	s.in.isCollection = e.isCollection || len(o.archives) > 0 // An archive alone excuses nothing, since it may be an export with its load file.
	s.in.Empty -= e.blank
	if !e.isCollection || e.count+s.in.Empty == s.in.Documents {
		s.problems = append(e.refusals, s.problems...)
		s.problems = s.problems[:min(len(s.problems), maxProblems)]
	}
}

// unfitIn returns the fault of a file that may be excused, or nil.
func (o Options) unfitIn(err error) *unfit {
	if u, isUnfit := errors.AsType[*unfit](err); isUnfit && o.mayExtract() {
		return u
	}
	return nil
}
