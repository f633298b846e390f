package sent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Allowance is what the customer has allowed one submit.
type Allowance struct {
	// FreshBudget lets it send what was sent before.
	FreshBudget bool
	// SendKept are the jobs whose kept documents it may send.
	SendKept []ident.Job
	// OtherMatters are the jobs whose IDs and names of families mean other documents than the submit's, and SameMatters those whose IDs mean the same.
	OtherMatters, SameMatters []ident.Job
	// Readers are the submit's. With WiderReaders they need not have the conditions of earlier jobs.
	Readers      job.Readers
	WiderReaders bool
}

// Widens reports whether the submit would admit, unasked, an owner whom some conditions kept out.
func (a Allowance) Widens(earlier job.Readers) bool {
	return !a.WiderReaders && !a.Readers.Within(earlier)
}

// waives reports whether nothing in an upload's list could stop the submit, so that it can do without the list.
func (a Allowance) waives(upload api.Upload) bool {
	return (a.FreshBudget || upload.Released) && slices.Contains(a.SendKept, upload.Job)
}

// Review fetches the lists that the folder lacks, and shows visit how an input relates to each that skip does not take.
// Those of other accounts and clusters count too. A job that nobody read, or ever can, has spent no budget: in its Match
// nothing is Known, and only Withheld counts. A list that cannot be read stops the review, unless it is waived.
//
// It releases no job: see PassedOver. A fresh budget needs no key, and then goes by the lists that the folder has, unless another job kept anything.
func (b *Book) Review(ctx context.Context, x *Index, allowed Allowance, skip func(ident.Job) bool, visit func(Match) error) error {
	err := b.CatchUp(ctx, allowed, skip)
	if err == nil {
		err = b.exchangeKept(ctx, allowed)
	} else if allowed.FreshBudget && errors.Is(err, ErrNoKey) {
		err = b.checkNoKeeper(allowed, skip)
	}
	if err = cmp.Or(err, b.checkUnseenReaders(allowed, skip)); err != nil {
		return err
	}
	lacking, err := b.fetchSupplements(ctx)
	if err != nil {
		return err
	}
	uploads := b.uploads()
	lists, err := b.listsToReview(uploads, allowed, skip)
	if err != nil {
		return err
	}
	supplements, err := b.supplements(ctx, x, lists)
	if err != nil {
		return err
	}
	for i, l := range lists {
		if k := l.kind(); i == 0 || lists[i-1].kind() != k {
			if err := x.seek(ctx, slices.DeleteFunc(slices.Clone(lists), func(other List) bool { return other.kind() != k })); err != nil {
				return err
			}
		}
		upload := uploads[l.Job]
		m, err := b.compareOrFetch(ctx, x, l, upload)
		upload.Job = l.Job
		if api.CodeOf(err) == api.Damaged && allowed.waives(upload) {
			b.noteResent(l.Job, upload.Released)
			continue
		}
		if err == nil {
			err = b.relist(ctx, x, m, upload)
		}
		if s, found := supplements[l.Job]; found && err == nil && !l.isOfKept {
			m.add(s)
		}
		m.AllReaders = m.Readers.And(upload.Readers)
		if slices.Contains(allowed.SameMatters, l.Job) {
			m.settleNamesakes(Copy)
		} else if slices.Contains(allowed.OtherMatters, l.Job) {
			m.dropNamesakes()
		}
		if l.isOfKept {
			m.Known = 0
		}
		isUnread := upload.Released
		if err == nil && m.Known > 0 && !isUnread && !l.sentNothing() {
			isUnread, err = b.passOverIfUnread(ctx, l.Job)
		}
		if isUnread {
			m.Known, m.Unread = 0, m.Known
			b.noteResent(l.Job, m.Unread > 0)
		}
		if slices.Contains(allowed.SendKept, l.Job) {
			m.Withheld, m.Named = nil, Named{}
		}
		if err == nil {
			err = cmp.Or(ctx.Err(), visit(m))
		}
		if err != nil {
			return err
		}
	}
	return b.checkSupplemented(lacking, allowed, skip)
}

// listsToReview puts the account's own kind last, since a new list will be of that.
func (b *Book) listsToReview(uploads map[ident.Job]api.Upload, allowed Allowance, skip func(ident.Job) bool) ([]List, error) {
	for id, err := range b.unreadable {
		if !skip(id) && !allowed.waives(api.Upload{Job: id, Released: uploads[id].Released}) {
			return nil, err
		}
		b.noteResent(id, !skip(id) && uploads[id].Released)
	}
	lists, err := b.Kept()
	lists = slices.DeleteFunc(append(lists, b.Lists()...), func(l List) bool { return skip(l.Job) })
	rank := map[api.Secret]int{b.fingerprintKey(): 1}
	slices.SortFunc(lists, func(l, m List) int {
		return cmp.Or(cmp.Compare(l.Version, m.Version), cmp.Compare(rank[l.Key], rank[m.Key]), bytes.Compare(l.Key[:], m.Key[:]),
			cmp.Compare(l.Encoding, m.Encoding), bytes.Compare(l.Job[:], m.Job[:]))
	})
	return lists, err
}

// compareOrFetch replaces a copy that is damaged or missing with the cluster's.
func (b *Book) compareOrFetch(ctx context.Context, x *Index, l List, upload api.Upload) (Match, error) {
	m, err := x.Compare(ctx, l)
	isLost := api.CodeOf(err) == api.Damaged || errors.Is(err, fs.ErrNotExist)
	if !isLost || l.isOfKept || !b.canFetch(upload) {
		return m, err
	}
	if err := b.fetch(ctx, upload); err != nil {
		return m, err
	}
	fresh := b.lists[l.Job]
	fresh.Gone = l.Gone
	return x.Compare(ctx, fresh)
}
