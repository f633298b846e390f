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
	// partsAtOnce is how many parts of a list are on their way at a time, unless one alone takes slowPart.
	partsAtOnce = 4
	slowPart    = 2 * time.Second
	// listsAtOnce is how many lists are fetched at a time. A ledger prepares 16 bulky replies at once for one token.
	listsAtOnce = 12
)

// partInfo binds a sealed part to its place.
func partInfo(job ident.Job, number int) []byte {
	return fmt.Appendf(nil, "capline sent list %s %d", job, number)
}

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
			if parts.SetLimit(partsAtOnce); time.Since(began) > slowPart {
				parts.SetLimit(1)
			}
		} else if number > 1 {
			parts.Go(func() error { return work(ctx, number, part) })
		}
	}
	return parts.Wait()
}

// A place is where a list lies among a job's parts. The job's own has the zero place.
type place struct{ first, gap int }

func (p place) ofPart(number int) int { return p.first + number*(1+p.gap) }

// notStored is the cluster's error for the lack of a list's first part, which stands for the whole.
type notStored struct{ error }

func (e notStored) Unwrap() error { return e.error }

func isNotStored(err error) bool { return errors.As(err, new(notStored)) }

// Publish gives a list to the cluster. That takes only the public half of the account's key.
func (b *Book) Publish(ctx context.Context, l List) error {
	if err := b.markKeeper(ctx, l); err != nil {
		return err
	}
	return b.publishAt(ctx, l, place{})
}

func (b *Book) publishAt(ctx context.Context, l List, at place) error {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(b.index.Key[:])
	if err != nil {
		return err
	}
	put := func(ctx context.Context, number int, part []byte) error {
		number = at.ofPart(number)
		sealed, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), partInfo(l.Job, number), part)
		if err == nil {
			_, err = api.PutList.Call(ctx, b.caller, api.ListPart{Job: l.Job, Number: uint32(number), Sealed: sealed})
		}
		return err
	}
	return l.putParts(ctx, put)
}

// putParts holds only the parts that are on their way. The first goes last, and none goes of a list that is damaged.
func (l List) putParts(ctx context.Context, put func(ctx context.Context, number int, part []byte) error) error {
	if err := l.copyTo(io.Discard); err != nil {
		return err
	}
	from, to := io.Pipe()
	defer func() { _ = from.Close() }() // That ends the copy.
	go func() { to.CloseWithError(l.copyTo(to)) }()
	var unread error
	next := func() (part []byte) {
		part, unread = io.ReadAll(io.LimitReader(from, api.ListPartBytes))
		return part
	}
	first := next()
	err := eachLaterPart(ctx, func(yield func([]byte) bool) {
		for part := first; unread == nil && len(part) > 0 && yield(part); {
			part = next()
		}
	}, put)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	return put(ctx, 0, first)
}

// BringIn publishes the lists that the folder has and the cluster lacks: an earlier release's, or those of a store that was lost.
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
	return nil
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

// doWithout returns the reason why an upload's list cannot be had, unless the submit does not need it.
// A job that nobody read has spent no budget, but its list still tells what it kept.
func (b *Book) doWithout(ctx context.Context, upload api.Upload, allowed Allowance, reason error) (err error) {
	if !upload.Released && !allowed.FreshBudget {
		if upload.Released, err = b.passOverIfUnread(ctx, upload.Job); err != nil || !upload.Released {
			return cmp.Or(err, reason)
		}
	}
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
		b.unread = append(b.unread, job)
	}
	return isUnread, err
}

// PassedOver returns the unread jobs that must be released before what was reviewed is sent.
func (b *Book) PassedOver() []ident.Job { return b.unread }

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
			data, err := b.download(ctx, upload, place{})
			if err == nil {
				err = safefile.Write(b.listPath(upload.Job), data)
			}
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

func (b *Book) download(ctx context.Context, upload api.Upload, at place) ([]byte, error) {
	private := privateOf(b.key)
	errDamaged := api.Errorf(api.Damaged, "the cluster's list of the documents in job %s is damaged: tell the operator", upload.Job)
	get := func(ctx context.Context, number int) ([]byte, error) {
		number = at.ofPart(number)
		sealed, err := api.GetList.Call(ctx, b.caller, api.ListPart{Job: upload.Job, Number: uint32(number), StoredBy: upload.StoredBy})
		if err != nil {
			return nil, err
		}
		part, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), partInfo(upload.Job, number), sealed)
		if err != nil {
			return nil, errDamaged
		}
		return part, nil
	}
	first, err := get(ctx, 0)
	if api.CodeOf(err) == api.Damaged && !errors.Is(err, errDamaged) {
		return nil, notStored{err}
	} else if err != nil {
		return nil, err
	}
	line := first[:bytes.IndexByte(first, '\n')+1]
	entry, ok := parseEntry(line)
	if !ok {
		return nil, errDamaged
	}
	if len(line)+entry.bodyBytes() > api.ListPartBytes { // Such a list fills the link by itself, and may take much memory.
		b.fetchingLarge <- struct{}{}
		defer func() { <-b.fetchingLarge }()
	}
	data := make([]byte, len(line)+entry.bodyBytes())
	copy(data, first)
	err = eachLaterPart(ctx, slices.Chunk(data, api.ListPartBytes), func(ctx context.Context, number int, into []byte) error {
		part, err := get(ctx, number)
		copy(into, part)
		return err
	})
	return data, err
}
