package results

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// The cluster gives results slice by slice, under each slice's own numbers. All that is read here has the whole job's.

// slicesOf is for a caller that lacks the job's folder. What it returns has no secrets.
func (rd *Reader) slicesOf(ctx context.Context, id ident.Job) ([]jobdir.Slice, error) {
	status, err := rd.caller.Status(ctx, id)
	if err != nil {
		return nil, err
	} else if len(status.Slices) == 0 {
		return []jobdir.Slice{{ID: id}}, nil
	}
	all := make([]jobdir.Slice, len(status.Slices))
	for i, s := range status.Slices {
		all[i] = jobdir.Slice{ID: s.ID, Groups: s.Groups, Place: job.Slice{Job: id, Index: uint32(i), Count: uint32(len(all)), First: s.First}}
	}
	return all, nil
}

// renumber gives a page of one slice's results the whole job's numbers.
func renumber(page []SealedResult, s jobdir.Slice) error {
	if s.Place.IsZero() {
		return nil
	}
	isOutside := func(group uint32) bool { return group >= s.Groups }
	for i := range page {
		result := &page[i]
		if !result.Task.IsCombine() && isOutside(result.Task.Index()) || slices.ContainsFunc(result.Inputs, isOutside) {
			return api.Errorf(api.Damaged, "the cluster lists a result for task %s of slice %d, which is not about that slice's groups", result.Task, s.Place.Index+1)
		}
		result.Task = s.Place.Task(result.Task)
		for k := range result.Inputs {
			result.Inputs[k] += s.Place.First
		}
	}
	return nil
}

// firstFrom returns a slice's own number for the first of its tasks that does not come before one of the whole job's.
func firstFrom(s jobdir.Slice, from ident.Task) ident.Task {
	if count := max(1, s.Place.Count); from.IsCombine() {
		return ident.CombineTask((from.Index() + count - 1 - s.Place.Index) / count)
	}
	return ident.GroupTask(from.Index() - min(from.Index(), s.Place.First))
}

// pagesInOrder yields the results of all slices from a task on, in the order of the whole job's numbers.
func (rd *Reader) pagesInOrder(ctx context.Context, all []jobdir.Slice, from ident.Task) iter.Seq2[[]SealedResult, error] {
	var each []iter.Seq2[[]SealedResult, error]
	for _, s := range all {
		if own := firstFrom(s, from); own.IsCombine() || s.Place.IsZero() || own.Index() < s.Groups {
			each = append(each, rd.pages(ctx, s, own))
		}
	}
	if from.IsCombine() && len(each) > 1 {
		return takingTurns(each)
	}
	return func(yield func([]SealedResult, error) bool) {
		for _, pages := range each {
			for page, err := range pages {
				if !yield(page, err) || err != nil {
					return
				}
			}
		}
	}
}

// takingTurns merges sequences that are each in order. A page lasts until the next.
func takingTurns(each []iter.Seq2[[]SealedResult, error]) iter.Seq2[[]SealedResult, error] {
	type hand struct {
		next func() ([]SealedResult, error, bool)
		rest []SealedResult
	}
	return func(yield func([]SealedResult, error) bool) {
		var hands []*hand
		for _, pages := range each {
			next, stop := iter.Pull2(pages)
			defer stop()
			hands = append(hands, &hand{next: next})
		}
		var merged []SealedResult
		for {
			for _, h := range hands {
				var err error
				for more := true; more && len(h.rest) == 0; {
					h.rest, err, more = h.next()
					if err != nil {
						yield(nil, err)
						return
					}
				}
			}
			if hands = slices.DeleteFunc(hands, func(h *hand) bool { return len(h.rest) == 0 }); len(hands) == 0 {
				return
			}
			merged = merged[:0]
			for isEmptied := false; !isEmptied; {
				h := slices.MinFunc(hands, func(a, b *hand) int { return cmp.Compare(a.rest[0].Task, b.rest[0].Task) })
				merged, h.rest = append(merged, h.rest[0]), h.rest[1:]
				isEmptied = len(h.rest) == 0
			}
			if !yield(merged, nil) {
				return
			}
		}
	}
}

// asTheyCome reads the slices at once, and yields their pages as they come. A page lasts until the next.
func asTheyCome(ctx context.Context, all []jobdir.Slice, pagesOf func(context.Context, jobdir.Slice) iter.Seq2[[]SealedResult, error]) iter.Seq2[[]SealedResult, error] {
	if len(all) == 1 {
		return pagesOf(ctx, all[0])
	}
	type loan struct {
		page     []SealedResult
		err      error
		returned chan<- bool
	}
	return func(yield func([]SealedResult, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var readers sync.WaitGroup
		loans := make(chan loan)
		for _, s := range all {
			readers.Go(func() {
				returned := make(chan bool)
				for page, err := range pagesOf(ctx, s) {
					loans <- (loan{page, err, returned})
					if !<-returned {
						return
					}
				}
			})
		}
		go func() {
			readers.Wait()
			close(loans)
		}()
		goesOn := true
		for l := range loans {
			goesOn = goesOn && yield(l.page, l.err) && l.err == nil
			if !goesOn {
				cancel()
			}
			l.returned <- goesOn
		}
	}
}

// groupsAsTheyCome yields the settled groups of a job in no order.
func (rd *Reader) groupsAsTheyCome(ctx context.Context, j *jobdir.Job) iter.Seq2[SealedResult, error] {
	return flatten(ctx, asTheyCome(ctx, j.Slices(), func(ctx context.Context, s jobdir.Slice) iter.Seq2[[]SealedResult, error] {
		return rd.pages(ctx, s, ident.GroupTask(0))
	}))
}

// has reports whether a task of the whole job is one of a slice's.
func has(s jobdir.Slice, task ident.Task) bool {
	if s.Place.IsZero() {
		return true
	} else if task.IsCombine() {
		return task.Index()%s.Place.Count == s.Place.Index
	}
	return task.Index() >= s.Place.First && task.Index()-s.Place.First < s.Groups
}
