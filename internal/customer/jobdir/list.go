package jobdir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// listFile is in the folder of a job that has yet to open. It is written once, since the cluster replaces no part of a list.
const listFile = "list"

// ListKept enters in the book what jobs of earlier releases kept, which only their folders under root tell.
func ListKept(ctx context.Context, root string, book *sent.Book) error {
	jobs, err := book.MayHaveKept()
	if err != nil {
		return err
	}
	for _, id := range jobs {
		var groups [][]string
		if j, err := OpenUnder(root, id); err == nil {
			// A damaged folder stops the submits that need it, and no login.
			if groups, err = j.Contents().KeptIDs(); err == nil && len(groups) == 0 {
				book.NoteKeptNothing(id)
			}
		}
		if len(groups) > 0 {
			if err := book.AddKeptIDs(ctx, id, slices.Values(slices.Concat(groups...))); err != nil {
				return err
			}
		}
	}
	return nil
}

// EnterIn gives a job of an earlier release the best list that its folder allows,
// unless it has one, here or in the profile that sent it.
func (j Listing) EnterIn(ctx context.Context, book *sent.Book) error {
	if book.Has(j.id) || !j.Offered() || j.input != nil {
		return nil
	}
	if j.record.Terms.Function.Format == 0 && !j.record.DiscardIDs {
		// A list of only some would pass for the whole. With none, the job stops every submit until its folder is restored.
		for _, err := range j.Contents().IDs() {
			if err != nil && api.CodeOf(err) != api.Incomplete {
				return nil
			}
		}
		return book.AddIDs(ctx, j.id, func(yield func(string) bool) {
			for id, err := range j.Contents().IDs() {
				if err != nil || !yield(id) {
					return
				}
			}
		})
	}
	// Only the command saved sizes. Programs kept no record, and were told that each of their jobs had a cap of its own.
	if _, err := os.Stat(j.Path(sizesFile)); errors.Is(err, fs.ErrNotExist) && !j.record.Listed {
		return book.AddIDs(ctx, j.id, slices.Values([]string(nil)))
	}
	return nil
}

// List fixes what the record will say of a job that has yet to open. A job that has a list keeps it.
func (j Listing) List(ctx context.Context, book *sent.Book, index *sent.Index, contents sent.Contents) (sent.List, error) {
	if !j.HasList() {
		contents.Readers = j.record.Terms.Readers
		if err := book.WriteList(ctx, j.Path(listFile), j.id, index, contents); err != nil {
			return sent.List{}, err
		}
	}
	return sent.ReadList(j.Path(listFile), j.id)
}

// DropUnofferedList removes a list that cannot have left the machine. Other batches may have come since it was made.
func (j Listing) DropUnofferedList() error {
	return j.locked(func() error {
		if j.Offered() || !j.HasList() {
			return nil
		}
		return os.Remove(j.Path(listFile))
	})
}

// A keptGroup has the documents of a group that a program keeps. It lies in the spool from when it is run until the job is uploaded.
type keptGroup struct {
	IDs   []string `json:"ids"`
	Texts [][]byte `json:"texts"`
}

func keptGroupFile(group uint32) string { return fmt.Sprint("kept-", group) }

// ListPath is where a job's folder has its list until the job is settled.
func ListPath(root string, id ident.Job) string { return filepath.Join(root, id.String(), listFile) }

// HasList reports whether the folder has the list of a job that has yet to open.
func (j *Job) HasList() bool {
	_, err := os.Stat(j.Path(listFile))
	return err == nil
}

// isListed reports whether the record's word on the job is fixed.
func (j *Job) isListed() bool { return j.HasList() || j.Offered() }

// NoteKept saves the texts of a group that a program keeps, if the job's list has yet to be made of them.
func (j Listing) NoteKept(g Group, texts [][]byte) error {
	if !g.Kept || j.HasRoll() || j.Input().isListed() {
		return nil
	}
	return j.SaveValue(keptGroup{g.IDs, texts}, SpoolDir, keptGroupFile(g.Place))
}

// ListWithKept has what the job sends, and what a program has kept of it. The command has made its job's list already.
func (j Listing) ListWithKept(ctx context.Context, book *sent.Book, index *sent.Index, documents sent.Source) (sent.List, error) {
	if j.HasList() || j.HasRoll() || j.Course().Kept == 0 {
		return j.List(ctx, book, index, sent.Contents{})
	}
	groups, err := j.Contents().KeptGroups(nil)
	if err != nil {
		return sent.List{}, err
	}
	kept := j.keptDocuments(groups)
	all := joined(kept, documents)
	texts, err := all.EndorsedTexts(ctx)
	if err != nil {
		return sent.List{}, err
	}
	idOf := map[uint64]string{}
	for _, g := range groups {
		for _, id := range g.IDs {
			idOf[texts[0]], texts = id, texts[1:]
		}
	}
	for _, text := range texts {
		if id, isKept := idOf[text]; isKept && text != 0 {
			return sent.List{}, api.Errorf(api.Refused, "the job keeps document %q, and would send a copy of it: keep the copy too, or send both", id)
		}
	}
	fates := append(slices.Repeat([]sent.Fate{sent.Keep}, kept.Rows), make([]sent.Fate, documents.Rows)...)
	return j.List(ctx, book, sent.NewIndex(all), sent.Contents{Fates: fates})
}

func (j Listing) keptDocuments(groups []Group) sent.Source {
	return sourceOfGroups(len(groups), func(i int) (int, int64) { return len(groups[i].IDs), 0 }, func(context.Context) groupReader {
		return func(i int) ([][]byte, []byte, error) {
			var saved keptGroup
			err := j.LoadValue(&saved, SpoolDir, keptGroupFile(groups[i].Place))
			if err == nil && !slices.Equal(saved.IDs, groups[i].IDs) {
				err = api.Errorf(api.Invalid, "%s keeps document %q, which cannot go on record before it is seen: call FinishKept before Submit", j.Job, groups[i].IDs[0])
			}
			docs := make([]intake.Document, len(saved.IDs))
			for i, id := range saved.IDs {
				docs[i].ID = id
			}
			return saved.Texts, digestIDs(docs), err
		}
	})
}

func joined(kept, documents sent.Source) sent.Source {
	all := documents
	all.Rows, all.Reader = kept.Rows+all.Rows, func(ctx context.Context) func(uint32) (sent.Document, error) {
		readKept, readSent := kept.Reader(ctx), documents.Reader(ctx)
		return func(row uint32) (sent.Document, error) {
			if int(row) < kept.Rows {
				return readKept(row)
			}
			return readSent(row - uint32(kept.Rows))
		}
	}
	return all
}
