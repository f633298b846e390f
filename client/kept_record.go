package client

import (
	"context"
	"slices"

	"capline/internal/customer/sent"
)

// list has what the job sends, and what a program has kept of it. The command has made its job's list already.
func (k *opening) list(ctx context.Context) (sent.List, error) {
	kept, err := k.job.keptDigests()
	if err != nil {
		return sent.List{}, err
	} else if len(kept) == 0 {
		return k.job.List(ctx, k.book, k.index, sent.Contents{}, nil)
	}
	fates := slices.Repeat([]sent.Fate{sent.Keep}, len(kept)/digestBytes)
	for range k.digests {
		fates = append(fates, sent.Send)
	}
	all := func(yield func(Digest) bool) {
		for d := range unpackDigests(kept, digestBytes) {
			if !yield(d) {
				return
			}
		}
		k.digests(yield)
	}
	return k.job.List(ctx, k.book, indexOf(all, nil), sent.Contents{Fates: fates}, nil)
}

// keptDigests has those of the groups of Keep. One that has yet to be run has only its IDs, since its texts were never seen.
func (j *Job) keptDigests() (packed []byte, _ error) {
	if j.HasRoll() || j.courseSoFar().Kept == 0 {
		return nil, nil
	}
	local, err := j.localResults()
	if err != nil {
		return nil, err
	}
	groups, err := j.keptGroups(local)
	for _, g := range groups {
		results := local[g.group]
		if i := slices.IndexFunc(results, func(r localResult) bool { return r.Digests != nil && r.IDs == checksumOfIDs(g.ids) }); i >= 0 {
			packed = append(packed, results[i].Digests...)
			continue
		}
		for _, id := range g.ids {
			packed = appendDigests(packed, []Document{{ID: id}})
		}
	}
	return packed, err
}
