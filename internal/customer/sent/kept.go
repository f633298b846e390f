package sent

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"path/filepath"
	"slices"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Earlier releases listed only what a job sent. What it kept is listed afterwards, in one of two forms, each with a folder in the book.
// The cluster replaces no list, so the forms take turns in the parts that follow the job's own.
type keptForm int

const (
	// Release 73d01d6 made keptTexts of the job's input. keptIDs takes only its folder.
	keptTexts keptForm = iota
	keptIDs
	keptForms
)

func (b *Book) keptDir(form keptForm) string {
	return filepath.Join(b.dir, [...]string{keptTexts: "kept", keptIDs: "kept-ids"}[form])
}

func (b *Book) keptPath(form keptForm, job ident.Job) string {
	return filepath.Join(b.keptDir(form), job.String())
}

// AddKeptIDs notes which documents a job of an earlier release kept, so that this outlasts the job's folder.
func (b *Book) AddKeptIDs(ctx context.Context, job ident.Job, ids iter.Seq[string]) error {
	return b.writeIDs(ctx, b.keptPath(keptIDs, job), job, ids, Keep)
}

// MayHaveKept returns the jobs of earlier releases for which AddKeptIDs has not been called.
func (b *Book) MayHaveKept() (jobs []ident.Job, _ error) {
	kept, err := b.readKept(keptIDs)
	for id, l := range b.lists {
		if _, found := kept.lists[id]; !found && !l.KnowsKept() {
			jobs = append(jobs, id)
		}
	}
	return jobs, err
}

// Kept returns the lists of either form, from this profile or another.
func (b *Book) Kept() (lists []List, problems error) {
	for form := range keptForms {
		kept, err := b.readKept(form)
		for _, l := range kept.lists {
			l.isOfKept = true
			lists = append(lists, l)
		}
		problems = errors.Join(problems, err, errors.Join(slices.Collect(maps.Values(kept.unreadable))...))
	}
	return lists, problems
}

func (b *Book) readKept(form keptForm) (*Book, error) {
	kept := &Book{lists: map[ident.Job]List{}, unreadable: map[ident.Job]error{}}
	return kept, kept.readFolder(b.keptDir(form))
}

// ShareKept gives the cluster those lists of what was kept that it lacks.
func (b *Book) ShareKept(ctx context.Context) error {
	if err := b.noteEarlierJobs(ctx); err != nil {
		return err
	}
	return b.eachKept(func(upload api.Upload, at place, l List, here bool) error {
		if !here || upload.Gone {
			return nil
		}
		_, err := b.downloadKept(ctx, upload, at)
		if isNotStored(err) {
			return b.publishAt(ctx, l, at)
		} else if api.CodeOf(err) == api.Damaged { // It cannot be replaced, and stops only those who need it.
			return nil
		}
		return err
	})
}

// exchangeKept is ShareKept, and then gives the folder those that it lacks.
func (b *Book) exchangeKept(ctx context.Context, allowed Allowance) error {
	if err := b.ShareKept(ctx); err != nil {
		return err
	}
	return b.eachKept(func(upload api.Upload, at place, l List, here bool) error {
		if here || slices.Contains(allowed.SendKept, upload.Job) {
			return nil
		}
		data, err := b.downloadKept(ctx, upload, at)
		if isNotStored(err) { // Most jobs kept nothing.
			return nil
		} else if err != nil {
			return err
		}
		return safefile.Write(l.path, data)
	})
}

// eachKept visits each list of kept documents that there may be. One that is not here has only its path.
func (b *Book) eachKept(visit func(upload api.Upload, at place, l List, here bool) error) error {
	for form := range keptForms {
		kept, err := b.readKept(form)
		if err != nil {
			return err
		}
		for _, upload := range b.index.Uploads {
			own, found := b.lists[upload.Job]
			if !found || own.KnowsKept() || own.ByID || !b.canFetch(upload) {
				continue
			}
			ownParts := (len(own.line())+own.bodyBytes()-1)/api.ListPartBytes + 1
			l, here := kept.lists[upload.Job]
			l.path = b.keptPath(form, upload.Job)
			if err := visit(upload, place{first: ownParts + int(form), gap: int(keptForms) - 1}, l, here); err != nil {
				return err
			}
		}
	}
	return nil
}

// storersOf returns each incarnation of the cluster that may have added a part to a list. That of release 7781b03 names none.
func (b *Book) storersOf(upload api.Upload) (storers []ident.Hash) {
	for _, storer := range slices.Concat(b.index.AddedBy, []ident.Hash{upload.StoredBy, b.index.Incarnation}) {
		if !slices.Contains(storers, storer) {
			storers = append(storers, storer)
		}
	}
	return storers
}

func (b *Book) downloadKept(ctx context.Context, upload api.Upload, at place) (_ []byte, err error) {
	var data bytes.Buffer
	for _, upload.StoredBy = range b.storersOf(upload) {
		if err = b.download(ctx, &data, upload, at); !isNotStored(err) {
			break
		}
	}
	return data.Bytes(), err
}
