package jobdir

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/included"
	"capline/internal/worker/function"
)

// A program makes its own groups, so it extracts its own mail. Its job is held to the form that the function takes,
// and records what the command would have.

// sourcesFile, in the spool, has the sources of each group's extracted mail, and sourcesIndex where each group's lie.
// Lists of earlier releases know a mail only by its source.
const sourcesFile, sourcesIndex = "sources", "sources-index"

// An extent is a place in the sourcesFile.
type extent struct{ At, Size int64 }

// A formCheck takes each of a program's groups before it is sealed or run. It is safe for concurrent use.
type formCheck func(docs []intake.Document) error

// newFormCheck also tells whether the job's function takes extracted text. The command's jobs were read to fit, and need no check.
func (j Reading) newFormCheck(ctx context.Context) (_ formCheck, takesExtracted bool, _ error) {
	if j.HasRoll() {
		return func([]intake.Document) error { return nil }, false, nil
	}
	program, err := j.Code().Program(ctx)
	if err != nil {
		return nil, false, err
	}
	takesExtracted = function.TakesExtracted(program)
	noteRaw := sync.OnceValue(func() error { return j.noteForm(rawMail) })
	checkColumns := j.newColumnsCheck(program)
	return func(docs []intake.Document) error {
		for _, doc := range docs {
			columns, text := included.Split(doc.Bytes)
			if err := checkColumns(doc.ID, columns); err != nil {
				return err
			}
			doc.Bytes = text
			switch isRaw, isExtracted := intake.NeedsExtracting(doc), doc.Raw != nil; {
			case isRaw && takesExtracted:
				return api.Errorf(api.Invalid, "document %q is raw mail or a native file, and the function reads those as a person does: put what Extract returns for it in its place", doc.ID)
			case isExtracted && !takesExtracted:
				return api.Errorf(api.Invalid, `document %q is from Extract, and the function expects raw mail and files: give it the file itself, or have its module declare "extracted"`, doc.ID)
			case isRaw:
				if err := noteRaw(); err != nil {
					return err
				}
			}
		}
		return nil
	}, takesExtracted, nil
}

func (j Reading) noteForm(has form) error {
	return j.amendReading(func(read *reading) bool {
		isNew := read.Form != has
		read.Form = has
		return isNew
	})
}

// noteExtracted records the unreadable documents of some groups, by their places. It takes groups that have extracted mail.
func (j Reading) noteExtracted(unreadable map[uint32][]Unreadable) error {
	return j.amendReading(func(read *reading) bool {
		isNew := read.Form != extractedMail
		read.Form = extractedMail
		if read.Unreadable == nil {
			read.Unreadable = map[uint32][]Unreadable{}
		}
		for place, found := range unreadable {
			isNew = isNew || !slices.Equal(read.Unreadable[place], found)
			read.Unreadable[place] = found
			if found == nil {
				delete(read.Unreadable, place)
			}
		}
		return isNew
	})
}

func hasExtracted(docs []intake.Document) bool {
	return slices.ContainsFunc(docs, func(doc intake.Document) bool { return doc.Raw != nil })
}

func unreadablesAmong(docs []intake.Document) (found []Unreadable) {
	for i, doc := range docs {
		if doc.Unreadable != "" {
			found = append(found, Unreadable{i, doc.ID, doc.Unreadable})
		}
	}
	return found
}

// surveyExtracted reads a program's input once more, for a function that takes extracted text and a job that has yet to open.
func (j Reading) surveyExtracted(ctx context.Context, in Input, check formCheck) error {
	unreadable, index := map[uint32][]Unreadable{}, map[int]extent{}
	err := safefile.WriteWith(j.Path(SpoolDir, sourcesFile), func(file io.Writer) error {
		w, end := bufio.NewWriter(file), int64(0)
		err := in.each(ctx, func(place int, docs []intake.Document) error {
			if err := check(docs); err != nil || !hasExtracted(docs) {
				return err
			}
			unreadable[uint32(place)] = unreadablesAmong(docs)
			encoded, err := json.Marshal(sourcesOf(docs))
			if err == nil {
				_, err = w.Write(encoded)
			}
			index[place], end = extent{end, int64(len(encoded))}, end+int64(len(encoded))
			return err
		})
		return errors.Join(err, w.Flush())
	})
	if err != nil || len(index) == 0 {
		return err
	}
	return errors.Join(j.SaveValue(index, SpoolDir, sourcesIndex), j.noteExtracted(unreadable))
}

// sourcesOf has each source once, for the first of the documents in a row that came from it.
func sourcesOf(docs []intake.Document) [][]byte {
	sources := make([][]byte, len(docs))
	for i, doc := range docs {
		if i == 0 || !bytes.Equal(doc.Raw, docs[i-1].Raw) {
			sources[i] = doc.Raw
		}
	}
	return sources
}

// each visits the groups in their order.
func (in Input) each(ctx context.Context, visit func(place int, docs []intake.Document) error) error {
	if in.Index != nil {
		read := in.Index.Reader(ctx)
		for place := range in.Groups {
			docs, err := read(place)
			if err == nil {
				err = visit(place, docs)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	place := 0
	for docs, err := range in.All {
		if err == nil {
			err = visit(place, docs)
		}
		place++
		if err != nil {
			return err
		}
	}
	return nil
}

// sourcesReader returns what gives the sources of the group at a place, or none. It is safe for concurrent use.
func (j Reading) sourcesReader() (func(place int) ([][]byte, error), error) {
	var index map[int]extent
	err := j.LoadValue(&index, SpoolDir, sourcesIndex)
	return func(place int) (sources [][]byte, _ error) {
		found, has := index[place]
		if !has {
			return nil, nil
		}
		file, err := os.Open(j.Path(SpoolDir, sourcesFile))
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }() // It was only read.
		if json.NewDecoder(io.NewSectionReader(file, found.At, found.Size)).Decode(&sources) != nil {
			return nil, damagedFile(file.Name())
		}
		return sources, nil
	}, err
}

// checkKept is for a group that a program keeps, as it is run.
func (j Reading) checkKept(check formCheck, g Group, docs []intake.Document) error {
	if err := check(docs); err != nil || !hasExtracted(docs) {
		return err
	}
	return j.noteExtracted(map[uint32][]Unreadable{g.Place: unreadablesAmong(docs)})
}
