package sent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/safefile"
	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	// partsAtOnce is how many parts of a list are fetched at a time, unless one alone takes slowPart.
	partsAtOnce = 4
	slowPart    = 2 * time.Second
	// listsAtOnce is how many lists are fetched at a time. A ledger prepares 16 bulky replies at once for one token.
	listsAtOnce = 12
)

// eachLaterPart works on all parts of a list but the first, side by side.
func eachLaterPart(ctx context.Context, list iter.Seq[[]byte], work func(ctx context.Context, number int, part []byte) error) error {
	parts, ctx := errgroup.WithContext(ctx)
	count := 0
	for part := range list {
		number := count
		count++
		if number == 1 { // On a slow link, parts that shared it would all run out of time.
			began := time.Now()
			if err := work(ctx, number, part); err != nil {
				return err
			}
			parts.SetLimit(partsAtOnce)
			if time.Since(began) > slowPart {
				parts.SetLimit(1)
			}
		} else if number > 1 {
			parts.Go(func() error { return work(ctx, number, part) })
		}
	}
	return parts.Wait()
}

// A place is where a list lies among a job's parts, or in one of its supplements. The job's own has the zero place.
type place struct {
	first, gap int
	supplement api.Supplement
}

func (p place) ofPart(number int) int { return p.first + number*(1+p.gap) }

// info binds a sealed part to its place.
func (p place) info(part api.ListPart) []byte {
	if p.supplement != (api.Supplement{}) {
		return fmt.Appendf(nil, "capline sent supplement %s %s %d", part.Job, p.supplement.Name, part.Number)
	}
	return fmt.Appendf(nil, "capline sent list %s %d", part.Job, part.Number)
}

func (p place) put(ctx context.Context, caller *api.Caller, part api.ListPart) (err error) {
	if p.supplement != (api.Supplement{}) {
		_, err = api.PutSupplement.Call(ctx, caller, api.SupplementPart{ListPart: part, Name: p.supplement.Name})
	} else {
		_, err = api.PutList.Call(ctx, caller, part)
	}
	return err
}

func (p place) get(ctx context.Context, caller *api.Caller, part api.ListPart) ([]byte, error) {
	if p.supplement != (api.Supplement{}) {
		part.StoredBy = p.supplement.StoredBy
		return api.GetSupplement.Call(ctx, caller, api.SupplementPart{ListPart: part, Name: p.supplement.Name})
	}
	return api.GetList.Call(ctx, caller, part)
}

// notStored is the cluster's error for the lack of a list's first part, which stands for the whole.
type notStored struct{ error }

func (e notStored) Unwrap() error { return e.error }

func isNotStored(err error) bool { return errors.As(err, new(notStored)) }

// Publish gives a list to the cluster. That takes only the public half of the account's key.
func (b *Book) Publish(ctx context.Context, l List) error { return b.publishAt(ctx, l, place{}) }

func (b *Book) publishAt(ctx context.Context, l List, at place) error {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(b.index.Key[:])
	if err != nil {
		return err
	}
	pace, isLarge := newFlow(), l.Bytes() > smallListParts*api.ListPartBytes
	if isLarge {
		pace = b.keys.largeLists
	}
	put := func(ctx context.Context, number int, data []byte) (err error) {
		part := api.ListPart{Job: l.Job, Number: uint32(at.ofPart(number))}
		part.Sealed, err = hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), at.info(part), data)
		if err != nil {
			return err
		}
		if isLarge && number > 0 {
			return at.put(ctx, pace.way(b.caller, number), part)
		}
		return at.put(ctx, b.caller, part)
	}
	return l.putParts(ctx, pace, put)
}

// putParts holds only the parts that are on their way. The first goes last, and none goes of a list that is damaged.
func (l List) putParts(ctx context.Context, pace *flow, put func(ctx context.Context, number int, part []byte) error) error {
	if err := l.copyTo(io.Discard); err != nil {
		return err
	}
	from, to := io.Pipe()
	defer func() { _ = from.Close() }() // That ends the copy.
	go func() { to.CloseWithError(l.copyTo(to)) }()
	var unread error
	left := l.Bytes()
	next := func() []byte {
		part := make([]byte, min(left, api.ListPartBytes))
		if _, unread = io.ReadFull(from, part); unread == nil && len(part) == 0 {
			_, unread = io.Copy(io.Discard, from) // That has the copy's verdict.
		}
		left -= len(part)
		return part
	}
	first := next()
	err := pace.send(ctx, func(yield func([]byte) bool) {
		for unread == nil {
			if part := next(); unread != nil || len(part) == 0 || !yield(part) {
				return
			}
		}
	}, put)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	return put(ctx, 0, first)
}

// BringIn publishes the lists and supplements that the folder has and the cluster lacks: an earlier release's, or those of a store that was lost.
// It does nothing while the account has no key.
func (b *Book) BringIn(ctx context.Context) error {
	for i, upload := range b.index.Uploads {
		if l, found := b.lists[upload.Job]; found && upload.StoredBy == (ident.Hash{}) && b.index.Key != (ident.Hash{}) {
			if err := b.Publish(ctx, l); err != nil {
				return err
			}
			b.index.Uploads[i].StoredBy = b.index.Incarnation
		}
	}
	return b.shareSupplements(ctx)
}

// CatchUp makes the folder whole, but for the lists that skip takes, or says why documents cannot be told from those sent before.
func (b *Book) CatchUp(ctx context.Context, allowed Allowance, skip func(ident.Job) bool) error {
	// A colleague may be waiting for these, whether or not this machine can go on.
	if err := b.BringIn(ctx); err != nil {
		return err
	}
	var lacking []api.Upload
	for _, upload := range b.index.Uploads {
		l, found := b.lists[upload.Job]
		switch {
		case found && (b.vouchesFor(l) || upload.StoredBy == ident.Hash{}) || skip(upload.Job):
		case upload.StoredBy != (ident.Hash{}):
			lacking = append(lacking, upload)
		case upload.Listed || !upload.Gone: // One that an earlier release deleted cannot be told from one that never opened.
			if err := b.doWithout(ctx, upload, allowed, errNoList(upload)); err != nil {
				return err
			}
		}
	}
	// Only now, so that the key goes to someone who can use it.
	if err := b.EnsureKey(ctx); err != nil {
		return err
	}
	if _, err := b.Key(); err != nil {
		return err
	}
	for i, err := range b.fetchAll(ctx, lacking) {
		upload := lacking[i]
		if api.CodeOf(err) == api.Damaged {
			err = b.doWithout(ctx, upload, allowed, err)
		}
		if err != nil {
			return err
		}
	}
	return b.BringIn(ctx)
}

// FetchAll puts in the folder each list and supplement that it lacks and this login can read. It passes over one that is damaged.
func (b *Book) FetchAll(ctx context.Context) error {
	lacking := slices.DeleteFunc(b.Unseen(), func(upload api.Upload) bool { return !b.canFetch(upload) })
	for _, err := range b.fetchAll(ctx, lacking) {
		if err != nil && api.CodeOf(err) != api.Damaged {
			return err
		}
	}
	_, err := b.fetchSupplements(ctx)
	return err
}

// doWithout returns the reason why an upload's list cannot be had, unless the submit does not need it.
// A job that nobody read has spent no budget, but its list still tells what it kept.
func (b *Book) doWithout(ctx context.Context, upload api.Upload, allowed Allowance, reason error) (err error) {
	if !upload.Released && !allowed.FreshBudget {
		upload.Released, err = b.passOverIfUnread(ctx, upload.Job)
		if err != nil || !upload.Released {
			return cmp.Or(err, reason)
		}
	}
	b.noteResent(upload.Job, upload.Released)
	if !upload.Listed || allowed.waives(upload) { // A release that made no lists put nothing on record as kept.
		return nil
	}
	return fmt.Errorf("%w. That job may have kept documents from volunteers: --send-kept %s goes on regardless", reason, words.ShortID(upload.Job))
}

// vouchesFor is false if damage to a list's key would go unseen. Under another key nothing matches.
func (b *Book) vouchesFor(l List) bool {
	if l.Version > exactVersion || l.Key == b.fingerprintKey() {
		return true
	}
	own, err := readKey(filepath.Join(b.dir, ownKeyFile))
	return err == nil && l.Version == exactVersion && l.Key == own
}

func errNoList(upload api.Upload) error {
	id := words.ShortID(upload.Job)
	if upload.Listed {
		return api.Errorf(api.Refused, "the cluster has lost its list of the documents in job %s, so any of these may have been sent. "+
			"`capline login --share` puts it back, from a profile that has submitted since that job", id)
	}
	return api.Errorf(api.Refused, "job %s was sent from elsewhere by an earlier capline, so any of these documents may be in it. "+
		"Run `capline login --share` in the profile that sent it, and give what that prints to `capline login` here. "+
		"If that profile is lost, so are the job's results, and `capline delete %[1]s` lets you go on", id)
}

// IsUnread reports whether all runs of a job's documents have ended with none of them read.
func (b *Book) IsUnread(ctx context.Context, job ident.Job) (bool, error) {
	return api.Unread.Call(ctx, b.caller, api.JobRef{Job: job})
}

func (b *Book) passOverIfUnread(ctx context.Context, job ident.Job) (bool, error) {
	isUnread, err := b.IsUnread(ctx, job)
	if isUnread {
		b.unread.ToRelease = append(b.unread.ToRelease, job)
	}
	return isUnread, err
}

// Unread has the jobs that nobody read, and that may have some of what was reviewed.
type Unread struct {
	// Resent are all of them, and ToRelease those that must be released before it is sent.
	Resent, ToRelease []ident.Job
}

// With adds those of another review.
func (u Unread) With(other Unread) Unread {
	return Unread{slices.Concat(u.Resent, other.Resent), slices.Concat(u.ToRelease, other.ToRelease)}
}

// PassedOver returns those that a Review has found.
func (b *Book) PassedOver() Unread { return b.unread }

// noteResent does nothing for a job that was read.
func (b *Book) noteResent(job ident.Job, isUnread bool) {
	if isUnread {
		b.unread.Resent = append(b.unread.Resent, job)
	}
}

func (b *Book) canFetch(upload api.Upload) bool {
	return b.key != (api.Secret{}) && upload.StoredBy != (ident.Hash{})
}

func (b *Book) fetch(ctx context.Context, upload api.Upload) error {
	return b.fetchAll(ctx, []api.Upload{upload})[0]
}

// fetchAll puts lists in the folder side by side, and returns each one's error. Any but Damaged ends the rest, which then have it too.
func (b *Book) fetchAll(ctx context.Context, uploads []api.Upload) []error {
	failures := make([]error, len(uploads))
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(listsAtOnce)
	for i, upload := range uploads {
		fetching.Go(func() error {
			err := safefile.WriteWith(b.listPath(upload.Job), func(w io.Writer) error { return b.download(ctx, w, upload, place{}) })
			failures[i] = err
			if api.CodeOf(err) == api.Damaged {
				return nil
			}
			return err
		})
	}
	ended := fetching.Wait()
	for i, upload := range uploads {
		if failures[i] == nil {
			failures[i] = b.load(upload.Job)
		} else if ended != nil {
			failures[i] = ended
		}
	}
	return failures
}

// download holds only the parts that are on their way.
func (b *Book) download(ctx context.Context, w io.Writer, upload api.Upload, at place) error {
	private := privateOf(b.key)
	errDamaged := api.Errorf(api.Damaged, "the cluster's list of the documents in job %s is damaged: tell the operator", upload.Job)
	get := func(ctx context.Context, number int) ([]byte, error) {
		wanted := api.ListPart{Job: upload.Job, Number: uint32(at.ofPart(number)), StoredBy: upload.StoredBy}
		sealed, err := at.get(ctx, b.caller, wanted)
		if err != nil {
			return nil, err
		}
		part, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), at.info(wanted), sealed)
		if err != nil {
			return nil, errDamaged
		}
		return part, nil
	}
	first, err := get(ctx, 0)
	if api.CodeOf(err) == api.Damaged && !errors.Is(err, errDamaged) {
		return notStored{err}
	} else if err != nil {
		return err
	}
	line := first[:bytes.IndexByte(first, '\n')+1]
	entry, ok := parseEntry(line)
	if !ok {
		return errDamaged
	}
	if len(line)+entry.bodyBytes() > api.ListPartBytes { // Such a list fills the link by itself.
		b.fetchingLarge <- struct{}{}
		defer func() { <-b.fetchingLarge }()
	}
	return copyParts(ctx, w, first, len(line)+entry.bodyBytes(), get)
}

// copyParts writes a list of some size in order, from parts that are fetched side by side.
func copyParts(ctx context.Context, w io.Writer, first []byte, size int, get func(ctx context.Context, number int) ([]byte, error)) error {
	const partsHeld = 8 * partsAtOnce
	for from := 0; size > 0; from += partsHeld {
		data := make([]byte, min(size, partsHeld*api.ListPartBytes))
		var err error
		if from > 0 {
			first, err = get(ctx, from)
		}
		if err != nil {
			return err
		}
		copy(data, first)
		err = eachLaterPart(ctx, slices.Chunk(data, api.ListPartBytes), func(ctx context.Context, number int, into []byte) error {
			part, err := get(ctx, from+number)
			copy(into, part)
			return err
		})
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return err
		}
		size -= len(data)
	}
	return nil
}
