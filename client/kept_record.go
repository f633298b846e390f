package client

import (
	"context"
	"fmt"
	"os"
	"slices"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

// A keptGroup has the documents of a group that a program keeps. It lies in the spool from when it is run until the job is uploaded.
type keptGroup struct {
	IDs   []string `json:"ids"`
	Texts [][]byte `json:"texts"`
}

func keptGroupFile(group uint32) string { return fmt.Sprint("kept-", group) }

// isListed reports whether the record's word on the job is fixed.
func (j *Job) isListed() bool {
	_, err := os.Stat(j.path(listFile))
	return err == nil || j.Offered()
}

// list has what the job sends, and what a program has kept of it. The command has made its job's list already.
func (k *opening) list(ctx context.Context) (sent.List, error) {
	j := k.job
	if _, err := os.Stat(j.path(listFile)); err == nil || j.HasRoll() || j.courseSoFar().Kept == 0 {
		return j.List(ctx, k.book, k.index, sent.Contents{}, nil)
	}
	groups, err := j.keptGroups(nil)
	if err != nil {
		return sent.List{}, err
	}
	kept, all := j.keptDocuments(groups), k.documents
	all.Rows, all.Reader = kept.Rows+all.Rows, func(ctx context.Context) func(uint32) (sent.Document, error) {
		readKept, readSent := kept.Reader(ctx), k.documents.Reader(ctx)
		return func(row uint32) (sent.Document, error) {
			if int(row) < kept.Rows {
				return readKept(row)
			}
			return readSent(row - uint32(kept.Rows))
		}
	}
	texts, err := all.Texts(ctx)
	if err != nil {
		return sent.List{}, err
	}
	idOf := map[uint64]string{}
	for _, g := range groups {
		for _, id := range g.ids {
			idOf[texts[0]], texts = id, texts[1:]
		}
	}
	for _, text := range texts {
		if id, isKept := idOf[text]; isKept && text != 0 {
			return sent.List{}, api.Errorf(Refused, "the job keeps document %q, and would send a copy of it: keep the copy too, or send both", id)
		}
	}
	fates := append(slices.Repeat([]sent.Fate{sent.Keep}, kept.Rows), make([]sent.Fate, k.documents.Rows)...)
	return j.List(ctx, k.book, sent.NewIndex(all), sent.Contents{Fates: fates}, nil)
}

func (j *Job) keptDocuments(groups []groupIDs) sent.Source {
	return sourceOfGroups(len(groups), func(i int) (int, int64) { return len(groups[i].ids), 0 }, func(context.Context) groupReader {
		return func(i int) ([][]byte, []byte, error) {
			var saved keptGroup
			err := j.loadValue(&saved, spoolDir, keptGroupFile(groups[i].group))
			if err == nil && !slices.Equal(saved.IDs, groups[i].ids) {
				err = api.Errorf(Invalid, "%s keeps document %q, which cannot go on record before it is seen: call FinishKept before Submit", j, groups[i].ids[0])
			}
			docs := make([]Document, len(saved.IDs))
			for i, id := range saved.IDs {
				docs[i].ID = id
			}
			return saved.Texts, digestIDs(docs), err
		}
	})
}
