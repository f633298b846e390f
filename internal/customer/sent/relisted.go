package sent

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"capline/internal/base/safefile"
	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// An earlier release's list has too little of its texts for today's rule, and the cluster replaces no list.
// So a book that is shown just the documents of such a job lists them again, in relistedDir, and gives the cluster that as a supplement.
// Every book fetches it, and goes by both lists from then on.
const relistedDir = "relisted"

func (b *Book) relistedPath(job ident.Job) string {
	return filepath.Join(b.dir, relistedDir, job.String())
}

// relisted returns the folder's supplement to a job's list. One that cannot be read counts as none, until it is fetched or made anew.
func (b *Book) relisted(job ident.Job) (_ List, found bool) {
	l, err := ReadList(b.relistedPath(job), job)
	return l, err == nil
}

// Fullest returns the list that has most of a job's texts.
func (b *Book) Fullest(l List) List {
	if l.HasImprint() {
		return l
	} else if again, found := b.relisted(l.Job); found {
		return again
	}
	return l
}

// Outdated returns the jobs that only an earlier release has listed, oldest first.
func (b *Book) Outdated() (jobs []ident.Job) {
	for _, l := range b.Lists() {
		if !b.Fullest(l).HasImprint() && l.Documents+l.Kept > 0 {
			jobs = append(jobs, l.Job)
		}
	}
	return jobs
}

// relist sees to it that the folder and the cluster have a supplement, if the match shows the input to be that of an earlier release's list.
func (b *Book) relist(ctx context.Context, x *Index, m Match, upload api.Upload) error {
	if !m.SameSet || m.isOfKept || m.HasImprint() {
		return nil
	}
	if _, found := b.relisted(m.Job); !found {
		fates := make([]Fate, len(m.Likeness))
		for row, like := range m.Likeness {
			fates[row] = [...]Fate{New: Leave, Namesake: Leave, Copy: Leave, Kept: Keep, Same: Send}[like]
		}
		if err := b.WriteList(ctx, b.relistedPath(m.Job), m.Job, x, Contents{Fates: fates, KeptOnlyKnown: m.KeptOnlyKnown}); err != nil {
			return err
		}
	}
	if len(upload.Supplements) > 0 { // Repeating the submit is also the remedy for one that the store has damaged.
		if !b.canFetch(upload) {
			return nil
		}
		err := firstSound(upload, func(s api.Supplement) error { return b.download(ctx, io.Discard, upload, place{supplement: s}) })
		if api.CodeOf(err) != api.Damaged {
			return err
		}
	}
	return b.publishSupplement(ctx, m.Job)
}

// firstSound tries an upload's supplements in turn, until one is not damaged. It must have one.
func firstSound(upload api.Upload, try func(api.Supplement) error) (err error) {
	for _, s := range upload.Supplements {
		if err = try(s); api.CodeOf(err) != api.Damaged {
			break
		}
	}
	return err
}

// publishSupplement gives the cluster the folder's supplement, if that has one and the cluster has the job's list.
//
// Its name is a hash of its bytes, among which is the list's secret key. So two profiles that publish at once mix their parts only if those are equal,
// and a publication that was cut off is carried on. The names of the others go in too, so that a damaged one is not written again in its own place.
func (b *Book) publishSupplement(ctx context.Context, job ident.Job) error {
	l, found := b.relisted(job)
	i := b.index.Age(job)
	if !found || i < 0 || b.index.Uploads[i].StoredBy == (ident.Hash{}) {
		return nil
	}
	upload, name := &b.index.Uploads[i], sha256.New()
	for _, s := range upload.Supplements {
		name.Write(s.Name[:])
	}
	if err := l.copyTo(name); err != nil {
		return errDamagedSupplement(l)
	}
	s := api.Supplement{Name: ident.Hash(name.Sum(nil)), StoredBy: b.index.Incarnation}
	if err := b.publishAt(ctx, l, place{supplement: s}); err != nil {
		return fmt.Errorf("sharing the completed record of job %s: %w", words.ShortID(job), err)
	}
	upload.Supplements = append(upload.Supplements, s)
	return nil
}

// shareSupplements publishes those of the folder's that the cluster lacks, as after a cut connection or a lost store.
func (b *Book) shareSupplements(ctx context.Context) error {
	for _, upload := range b.index.Uploads {
		if l, found := b.lists[upload.Job]; found && !l.HasImprint() && len(upload.Supplements) == 0 {
			if err := b.publishSupplement(ctx, upload.Job); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchSupplements puts in the folder those that it lacks. For each job whose supplement cannot be had, it returns why.
func (b *Book) fetchSupplements(ctx context.Context) (lacking map[ident.Job]error, _ error) {
	lacking = map[ident.Job]error{}
	for _, upload := range b.index.Uploads {
		if len(upload.Supplements) == 0 {
			continue
		} else if _, found := b.relisted(upload.Job); found {
			continue
		} else if !b.canFetch(upload) {
			lacking[upload.Job] = ErrNoKey
			continue
		}
		err := firstSound(upload, func(s api.Supplement) error {
			return safefile.WriteWith(b.relistedPath(upload.Job), func(w io.Writer) error { return b.download(ctx, w, upload, place{supplement: s}) })
		})
		if api.CodeOf(err) == api.Damaged {
			lacking[upload.Job] = api.Errorf(api.Damaged, "the cluster's completed record of job %s is damaged: repeat that job's submit to have it made again", words.ShortID(upload.Job))
		} else if err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// checkSupplemented stops a submit that would go by less than the record has of a job, unless nothing in that could stop it.
func (b *Book) checkSupplemented(lacking map[ident.Job]error, allowed Allowance, skip func(ident.Job) bool) error {
	for _, upload := range b.index.Uploads {
		reason := lacking[upload.Job]
		if reason == nil || skip(upload.Job) || allowed.waives(upload) || allowed.FreshBudget && upload.KeptNothing {
			continue
		} else if _, isMadeAnew := b.relisted(upload.Job); !isMadeAnew {
			return fmt.Errorf("%w. --fresh-budget --send-kept %s goes on regardless", reason, words.ShortID(upload.Job))
		}
	}
	return nil
}

func errDamagedSupplement(l List) error {
	return api.Errorf(api.Damaged, "%s is damaged: delete it, and repeat that job's submit to have it made again", l.path)
}

// A supplement is what a list that was made again adds to the match with the earlier one.
type supplement struct {
	known    rowSet
	withheld []uint32
}

// supplements are found before any other match, so that the input's digests are made once for each kind of list.
func (b *Book) supplements(ctx context.Context, x *Index, lists []List) (map[ident.Job]supplement, error) {
	all := map[ident.Job]supplement{}
	for _, l := range lists {
		again := b.Fullest(l)
		if again.Version == l.Version || l.isOfKept {
			continue
		}
		m, err := x.Compare(ctx, again)
		if api.CodeOf(err) == api.Damaged {
			return nil, errDamagedSupplement(again)
		} else if err != nil {
			return nil, err
		}
		s := supplement{withheld: m.Withheld}
		for row, like := range m.Likeness {
			if like != New {
				s.known.add(uint32(row))
			}
		}
		all[l.Job] = s
	}
	return all, nil
}

func (m *Match) add(s supplement) {
	for row := range s.known.all {
		m.Likeness[row] = max(m.Likeness[row], Copy)
	}
	m.Withheld = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Withheld, s.withheld))))
	m.count()
}
