package register

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"capline/internal/base/headway"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
)

// Lives is what the store knows of the order of a cluster's incarnations.
type Lives struct {
	// Claimed tells that one has claimed a life. Release 7781b03 counted them without that, and those before it have life zero.
	Claimed bool
	// Latest is the highest life that has pieces.
	Latest uint32
	// rival is the folder of an incarnation that an earlier release left, and that this one cannot show to be earlier.
	rival string
}

// Lives lists nothing once a life is claimed, unless it is asked for all.
func (r *Register) Lives(ctx context.Context, all bool) (lives Lives, _ error) {
	ctx, cancel := headway.Within(ctx, bulkTimeout)
	defer cancel()
	last, _, err := r.lives.Load(ctx)
	if lives.Claimed = last != (life.Record{}); err != nil || lives.Claimed && !all {
		return lives, err
	}
	spans, err := r.spans(ctx, r.all)
	for _, s := range spans {
		lives.Latest = max(lives.Latest, s.counted())
	}
	if err == nil && !lives.Claimed {
		lives.rival, err = r.findRival(ctx, spans)
	}
	return lives, err
}

func (s span) counted() uint32 { return uint32(max(0, s.life)) }

// findRival goes by lives, and between equal ones by facts: a restore inherits all of them, and the earlier learns no more.
func (r *Register) findRival(ctx context.Context, spans []span) (folder string, _ error) {
	isOwn := func(s span) bool { return strings.HasPrefix(s.key, r.own) }
	own := slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return !isOwn(s) })
	if len(own) == 0 || own[len(own)-1].lived {
		return "", nil
	}
	counted := own[len(own)-1].counted()
	others := slices.DeleteFunc(spans, func(s span) bool { return isOwn(s) || s.counted() < counted })
	if i := slices.IndexFunc(others, func(s span) bool { return s.counted() > counted }); i >= 0 {
		return others[i].incarnation, nil
	} else if len(others) == 0 {
		return "", nil
	}
	known := map[string]uint64{}
	for _, s := range append(own, others...) {
		facts, err := r.load(ctx, s.key, true)
		if err != nil {
			return "", err
		}
		for _, fact := range facts {
			subject, version := subjectOf(fact)
			if had, found := known[subject]; isOwn(s) {
				known[subject] = max(had, version)
			} else if subject != "" && (!found || version > had) {
				return s.incarnation, nil
			}
		}
	}
	return "", nil
}

// subjectOf names what a fact is about, and gives a number that rises with each ruling on that.
func subjectOf(f directory.Fact) (subject string, version uint64) {
	switch {
	case f.Account != nil:
		return fmt.Sprint("account ", f.Account.First), f.Account.Changed + f.Account.Reissued
	case f.Machine != nil:
		return fmt.Sprint("machine ", f.Machine.Owner, f.Machine.Key), f.Machine.Changed
	case f.Quota != nil:
		return fmt.Sprint("quota ", f.Quota.Customer), f.Quota.Changed
	case f.Job != nil:
		return fmt.Sprint("job ", f.Job.Order.ID), 0
	case f.Merge != nil:
		names := make([]string, len(f.Merge))
		for i, first := range f.Merge {
			names[i] = first.String()
		}
		slices.Sort(names)
		return fmt.Sprint("merge ", names), 0
	}
	return "", 0
}

// Outranked returns an error if an earlier release left this incarnation, and another that may have been restored later.
// That one is the cluster, unless it was a rehearsal or was abandoned, which only the operator can say.
func (l Lives) Outranked() error {
	if l.rival == "" {
		return nil
	}
	return fmt.Errorf("the blob store has decisions or a restore that these ledgers never saw, so it seems that the cluster has been restored since they served: "+
		"start the restored ledgers. If these are the cluster all the same, move %s out of the blob store", l.rival)
}
