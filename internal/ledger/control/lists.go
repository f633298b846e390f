package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/together"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/restore"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
)

// sealingBytes is more than sealing adds to a part of a list.
const sealingBytes = 256

// A shelf is the prefix of one customer's blobs about what it has sent. None is ever replaced, or deleted with its job.
//
//	key                          the public key that lists are sealed to
//	heads/INCARNATION/JOB        part 0 of a list
//	heads/INCARNATION/added      marks one that stored other parts for a job that was open
//	parts/INCARNATION/JOB/N      the others
//	heads/INCARNATION/JOB.NAME   part 0 of a supplement
//	parts/INCARNATION/JOB/NAME.N the others
//	deposit-keys/N               the name of each deposit key
//	deposits/JOB/                a depositPlace, which alone goes with its job
type shelf string

const addedMark = "added"

func (s *Server) shelfOf(d *dirlog.Log, customer uint32) shelf {
	return shelf(archive.ShelvesFolder + ident.Hash(s.Vault.Root()).String() + "/" + s.accountOf(d, customer).String() + "/")
}

// accountOf goes by a customer's name, so that one whom a restore has lost finds its lists when it is invited again.
func (s *Server) accountOf(d *dirlog.Log, customer uint32) ident.Hash {
	var name string
	d.Inspect(func(state *directory.State) { name = state.InvitedAs(customer) })
	return restore.ShelfName(s.Vault, name)
}

func (c *caller) shelf() shelf { return c.shelfOf(c.directory, c.id) }

func (s shelf) key() string   { return string(s) + "key" }
func (s shelf) heads() string { return string(s) + "heads/" }

func (s shelf) parts(incarnation ident.Hash, id ident.Job) string {
	return fmt.Sprintf("%sparts/%s/%s/", s, incarnation, id)
}

func (s shelf) part(incarnation ident.Hash, id ident.Job, number uint32) string {
	if number == 0 {
		return fmt.Sprintf("%s%s/%s", s.heads(), incarnation, id)
	}
	return fmt.Sprint(s.parts(incarnation, id), number)
}

// lists reads the directory before the store, so that it finds the list of every job that it shows.
func (c *caller) lists(ctx context.Context, _ api.None) (api.ListIndex, error) {
	index := api.ListIndex{Account: c.accountOf(c.directory, c.id), Incarnation: c.Vault.Incarnation()}
	var mayLackJobs bool
	c.directory.Inspect(func(state *directory.State) {
		index.Version, index.Uploads, index.Lost = state.Version(), uploadsOf(state, c.id), state.LastLoss()
		mayLackJobs = state.StoreMayBeOld() || state.HasLostHistory()
	})
	var found heads
	err := together.Do(
		func() (err error) { found, err = c.storedLists(ctx); return err },
		func() (err error) { index.Key, _, err = c.listKey(ctx); return err },
	)
	if err != nil {
		return index, err
	}
	stored := found.lists
	index.AddedBy = found.addedBy
	// Unless the directory is known to have every job, an earlier incarnation may have opened any whose list it stored.
	isEarlier := func(by ident.Hash) bool { return by != (ident.Hash{}) && by != c.Vault.Incarnation() }
	for i := range index.Uploads {
		upload := &index.Uploads[i]
		if by := stored[upload.Job]; upload.Listed || isEarlier(by) {
			upload.Listed, upload.StoredBy = true, by
		}
		delete(stored, upload.Job)
	}
	for _, id := range slices.SortedFunc(maps.Keys(stored), func(a, b ident.Job) int { return slices.Compare(a[:], b[:]) }) {
		if mayLackJobs && isEarlier(stored[id]) {
			index.Uploads = append(index.Uploads, api.Upload{Job: id, Listed: true, StoredBy: stored[id], Gone: true})
		}
	}
	for i, upload := range index.Uploads {
		index.Uploads[i].Supplements = found.supplements[upload.Job]
	}
	return index, nil
}

func uploadsOf(state *directory.State, customer uint32) (uploads []api.Upload) {
	ofReruns := map[ident.Job]job.Readers{}
	for j := range state.JobsBy(customer) {
		if j.Order.Slice.Index > 0 {
			continue
		}
		if j.Order.Rerun == nil {
			l, listed := state.ListOf(j.Order.ID)
			uploads = append(uploads, api.Upload{Job: j.Order.ID, Listed: listed, Released: l.Released, Gone: j.Place.Gone(), KeptNothing: l.KeptNothing, Readers: j.Order.Terms.Readers})
		} else {
			ofReruns[j.Order.Rerun.Input] = ofReruns[j.Order.Rerun.Input].And(j.Order.Terms.Readers)
		}
	}
	for i, upload := range uploads {
		if further, found := ofReruns[upload.Job]; found {
			uploads[i].Readers = upload.Readers.And(further)
		}
	}
	return uploads
}

// heads is what a shelf's first parts show.
type heads struct {
	// lists has, for each list, an incarnation that stored all of it.
	lists       map[ident.Job]ident.Hash
	supplements map[ident.Job][]api.Supplement
	// addedBy has the incarnations that have the addedMark.
	addedBy []ident.Hash
}

// storedLists counts a supplement from when the directory holds its first part.
func (c *caller) storedLists(ctx context.Context) (heads, error) {
	found := heads{lists: map[ident.Job]ident.Hash{}, supplements: map[ident.Job][]api.Supplement{}}
	prefix := c.shelf().heads()
	if held := c.heldPart(); strings.HasPrefix(held.Key, prefix) {
		found.add(held.Key, c.Vault.Incarnation())
	}
	for info, err := range c.Blobs.List(ctx, prefix) {
		if err != nil {
			return found, fmt.Errorf("the blob store does not give the lists of documents that were sent: %w", err)
		}
		found.add(info.Key, c.Vault.Incarnation())
		headway.Note(ctx)
	}
	return found, nil
}

// add prefers a list that an earlier incarnation stored to the present one's.
func (h *heads) add(key string, present ident.Hash) {
	var by ident.Hash
	base := path.Base(key)
	id, name, isSupplement := parseSupplement(base)
	switch {
	case by.UnmarshalText([]byte(path.Base(path.Dir(key)))) != nil:
	case base == addedMark:
		h.addedBy = append(h.addedBy, by)
	case isSupplement:
		if s := (api.Supplement{Name: name, StoredBy: by}); !slices.Contains(h.supplements[id], s) {
			h.supplements[id] = append(h.supplements[id], s)
		}
	case id.UnmarshalText([]byte(base)) == nil && (by != present || h.lists[id] == ident.Hash{}):
		h.lists[id] = by
	}
}

// markAdded lets parts be found after a restore, although their list's head is under another incarnation.
func (c *caller) markAdded(ctx context.Context) error {
	mark := fmt.Sprintf("%s%s/%s", c.shelf().heads(), c.Vault.Incarnation(), addedMark)
	_, err := c.Blobs.Stat(ctx, mark) // Some stores allow a key one write a second.
	if errors.Is(err, blob.ErrNotFound) {
		err = c.Escrow.Insist(ctx, mark, []byte(addedMark))
	}
	if err != nil && !errors.Is(err, blob.ErrExists) {
		return fmt.Errorf("the blob store does not take more of the list of the job's documents: %w", err)
	}
	return nil
}

// keepListKey is listKey, but has the store keep what only the directory knows.
func (c *caller) keepListKey(ctx context.Context) (ident.Hash, error) {
	key, stored, err := c.listKey(ctx)
	if err != nil || stored || key == (ident.Hash{}) {
		return key, err
	}
	if err = c.Escrow.Insist(ctx, c.shelf().key(), key[:]); errors.Is(err, blob.ErrExists) {
		err = c.Blobs.ReadAt(ctx, c.shelf().key(), key[:], 0)
	}
	return key, err
}

// setListKey lets the directory choose, since the store would take a key from a token that has ended, and keep it for good.
func (c *caller) setListKey(ctx context.Context, offered ident.Hash) (ident.Hash, error) {
	if offered == (ident.Hash{}) {
		return offered, api.Errorf(api.Invalid, "the call has no key")
	}
	if key, err := c.keepListKey(ctx); err != nil || key != (ident.Hash{}) {
		return key, err
	}
	if _, err := c.directory.Commit(ctx, directory.Command{ListKey: &directory.SetListKey{Customer: c.id, Key: offered}}, nil); err != nil {
		return offered, err
	}
	return c.keepListKey(ctx)
}

func (c *caller) putList(ctx context.Context, part api.ListPart) (api.None, error) {
	bound, _, notBound := c.find(part.Job)
	key, added, err := c.admitPart(ctx, part.Job, part.Number, len(part.Sealed))
	if err != nil {
		return api.None{}, err
	}
	c.Room.AddToLists(c.id, int64(len(part.Sealed)))
	if added {
		err = c.addPart(ctx, directory.Part{Key: key, Sealed: part.Sealed})
	} else {
		err = c.storePart(ctx, key, part.Sealed)
	}
	if err != nil || part.Number > 0 || notBound != nil || bound.Order.Rerun != nil {
		return api.None{}, err
	}
	_, err = c.directory.Commit(ctx, directory.Command{List: &directory.AddList{Job: part.Job}}, nil)
	return api.None{}, err
}

func checkPart(number uint32, bytes int) error {
	if number >= api.MaxListParts || bytes == 0 || bytes > api.ListPartBytes+sealingBytes {
		return api.Errorf(api.Invalid, "a list has at most %d parts, of at most %d bytes each", api.MaxListParts, api.ListPartBytes)
	}
	return nil
}

// admitPart does all that must come before a part is counted and stored, and returns its key. An added one is for addPart.
func (c *caller) admitPart(ctx context.Context, id ident.Job, number uint32, bytes int) (key string, added bool, err error) {
	if err := checkPart(number, bytes); err != nil {
		return "", false, err
	}
	_, _, notBound := c.find(id)
	if notBound != nil {
		if err := c.Room.AllowTicket(c.directory, c.id, id); err != nil {
			return "", false, err
		}
	}
	if number == 0 {
		if _, err := c.keepListKey(ctx); err != nil {
			return "", false, fmt.Errorf("the blob store does not take the key to the lists of documents: %w", err)
		}
	} else if notBound == nil {
		if added, err = c.isListStored(ctx, id); err == nil {
			err = c.markAdded(ctx)
		}
		if err != nil {
			return "", false, err
		}
	}
	return c.shelf().part(c.Vault.Incarnation(), id, number), added, nil
}

// storePart is finished by the ledgers if it is cut off, and not if the store refuses it, since after a restore a list counts as sent.
func (s *Server) storePart(ctx context.Context, key string, sealed []byte) error {
	if err := s.Escrow.Ensure(ctx, key, sealed); err != nil {
		return fmt.Errorf("the blob store does not take the list of the job's documents: %w", err)
	}
	return nil
}

func (c *caller) getList(ctx context.Context, part api.ListPart) ([]byte, error) {
	return c.readPart(ctx, c.shelf().part(part.StoredBy, part.Job, part.Number), part)
}

func (c *caller) readPart(ctx context.Context, key string, part api.ListPart) ([]byte, error) {
	held := c.heldPart() // It leaves the directory only once the store has it.
	stored, err := c.Blobs.Get(ctx, key)
	if escrow.IsLost(err) && held.Key == key {
		return held.Sealed, nil
	} else if escrow.IsLost(err) {
		return nil, api.Errorf(api.Damaged, "the blob store has lost part %d of the list of job %s: tell the operator", part.Number, part.Job)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = stored.Close() }()
	return io.ReadAll(io.LimitReader(stored, api.ListPartBytes+sealingBytes))
}

// checkListed refuses a job that brings documents, and whose list is not in the store.
func (c *caller) checkListed(ctx context.Context, manifest *pack.Manifest) error {
	if manifest.Rerun != nil {
		return nil
	}
	_, err := c.Blobs.Stat(ctx, c.shelf().part(c.Vault.Incarnation(), manifest.Job, 0))
	if escrow.IsLost(err) {
		return api.Errorf(api.Invalid, "the job has no list of its documents: the cluster has lost it, as in a rollback, or never got it. Submit again")
	}
	return err
}

// bindUpload binds a job that brings documents, whose list is in the store before any of their keys can leave.
func (c *caller) bindUpload(ctx context.Context, request api.SubmitRequest, order job.Order, later ...directory.Seat) (err error) {
	bind := directory.Bind{
		Name: request.Name, Order: order, Later: later, Listed: true, Repeated: request.Repeated, Resends: request.Resends,
		Compared: (*directory.Compared)(request.Compared), KeptNothing: request.KeptNothing,
	}
	// The directory would say the same, but only after a key for the job had been stored.
	c.directory.Inspect(func(state *directory.State) {
		if !state.Knows(order.ID) {
			err = cmp.Or(state.CheckCompared(c.id, bind.Compared), checkNoNarrowerRerun(state, c.id, &bind))
		}
	})
	if err != nil {
		return err
	}
	if err := c.checkWarned(ctx, request.Heeded); err != nil {
		return err
	}
	return c.admit(ctx, bind, request.Params, request.Release, keys.JobSecret(request.Secret))
}

// checkNoNarrowerRerun has an upload compared again if a rerun has since set a condition that it lacks.
func checkNoNarrowerRerun(state *directory.State, customer uint32, bind *directory.Bind) error {
	for _, j := range slices.Backward(state.Jobs()) {
		if bind.Compared == nil || j.Bound <= bind.Compared.Version {
			break
		}
		if j.Customer == customer && j.Order.Rerun != nil && !bind.Order.Terms.Readers.Within(j.Order.Terms.Readers) {
			return api.Errorf(api.Overtaken, "job %s has opened since these documents were compared with those sent before", j.Order.ID)
		}
	}
	return nil
}

func (c *caller) noteKeptNothing(ctx context.Context, ref api.JobRef) (api.None, error) {
	var l directory.List
	c.directory.Inspect(func(state *directory.State) { l, _ = state.ListOf(ref.Job) })
	if l.Customer != c.id {
		return api.None{}, api.Errorf(api.NotFound, "there is no list of job %s", ref.Job)
	}
	_, err := c.directory.Commit(ctx, directory.Command{List: &directory.AddList{Job: ref.Job, KeptNothing: true}}, nil)
	return api.None{}, err
}

// dropList removes the list and the deposit of an upload that can never open.
func (s *Server) dropList(ctx context.Context, d *dirlog.Log, customer uint32, id ident.Job) error {
	shelf, own := s.shelfOf(d, customer), s.Vault.Incarnation()
	return errors.Join(s.Blobs.Delete(ctx, shelf.part(own, id, 0)), s.Blobs.DeletePrefix(ctx, shelf.parts(own, id)), s.dropDeposit(ctx, d, customer, id))
}

// unreadRuns counts an upload's runs, or returns zero unless each one's own record shows that it has ended without a grant.
func (c *caller) unreadRuns(ctx context.Context, id ident.Job) (count int, released bool, _ error) {
	all, err := c.slicesOf(id)
	if err != nil || all[0].Order.Rerun != nil {
		return 0, false, nil //nolint:nilerr // A job that is not known may have been read.
	}
	var runs []directory.Job
	c.directory.Inspect(func(state *directory.State) {
		released = state.Released(id)
		for _, slice := range all {
			runs = append(runs, state.Runs(slice.Order.ID)...)
		}
	})
	count = len(runs) / len(all)
	if released {
		return count, true, nil
	}
	for _, run := range runs {
		_, found, err := c.ask(ctx, run.Order.ID, query{})
		if code := api.CodeOf(err); err != nil && code != api.NotFound && code != api.Damaged {
			return 0, false, err
		}
		if status := &found.Status; !status.State.Ended() || status.Grants > 0 || job.EndedByRestore(status.Reason) {
			return 0, false, nil
		}
	}
	return count, false, nil
}

func (c *caller) unread(ctx context.Context, ref api.JobRef) (bool, error) {
	runs, _, err := c.unreadRuns(ctx, ref.Job)
	return runs > 0, err
}

func (c *caller) release(ctx context.Context, ref api.JobRef) (bool, error) {
	runs, released, err := c.unreadRuns(ctx, ref.Job)
	if runs == 0 || released {
		return released, err
	}
	if err := c.checkInquest(ref.Job); err != nil {
		return false, err
	}
	_, err = c.directory.Commit(ctx, directory.Command{Release: &directory.Release{Job: ref.Job, Runs: runs}}, nil)
	if errors.Is(err, directory.ErrConflict) {
		return false, nil
	}
	return err == nil, err
}

const releaseWithin = 2 * time.Second

// releaseBeforeDeletion ends an upload and releases it if nobody has read it, which its deletion would leave unknown.
// A shard that does not answer must not hold the deletion up, so then the documents count as read.
func (c *caller) releaseBeforeDeletion(ctx context.Context, j *directory.Job) {
	if j.Order.Rerun != nil || j.Place.Gone() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, releaseWithin)
	defer cancel()
	ref := api.JobRef{Job: j.Order.ID}
	if status, err := c.status(ctx, ref); err == nil && status.Grants == 0 {
		if _, err := c.cancel(ctx, ref); err == nil {
			_, _ = c.release(ctx, ref)
		}
	}
}
