package deposit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A note is what a copy of a job's folder knows of the deposit. An older one only costs some reading again.
type note struct {
	// Key is the job's own, and has nothing to do with its secret, which the ledgers see.
	Key api.Secret `json:"key"`
	// Entries counts those whose files the folder has taken.
	Entries uint32        `json:"entries"`
	Files   jobdir.Shared `json:"files"`
	// KeptRows tells that the customer has asked for the rows of documents that were kept from the cluster to be deposited.
	KeptRows bool `json:"kept_rows,omitempty"`
	// Damage is what the next entry must mend, by having all of the folder.
	Damage string `json:"damage,omitempty"`
}

func noteOf(j *jobdir.Job) (n note) {
	if j.LoadValue(&n, jobdir.DepositFile) != nil {
		return note{}
	}
	return n
}

// A Link joins a job's folder to its deposit. A nil one does nothing. It is safe for concurrent use.
type Link struct {
	bank *Bank
	ring ring
	id   ident.Job
	job  *jobdir.Job

	// turn guards all that follows, up to mu.
	turn *semaphore.Weighted
	note note
	// found is the cluster's last word, and isWrapped tells that the note's Key is under the present key alone.
	found     api.Deposit
	isWrapped bool
	// rival is set for good once another copy of the folder is known to have sealed other contents.
	rival error

	mu sync.Mutex
	// waiting has the files that were added, and are not known to be deposited.
	waiting map[string]bool
}

func (b *Bank) newLink(r ring, id ident.Job, n note) *Link {
	if n.Files == nil {
		n.Files = jobdir.Shared{}
	}
	return &Link{bank: b, ring: r, id: id, note: n, turn: semaphore.NewWeighted(1), waiting: map[string]bool{}}
}

func (b *Bank) linkTo(r ring, j *jobdir.Job) *Link {
	l := b.newLink(r, j.ID(), noteOf(j))
	l.job = j
	return l
}

func (l *Link) shelf() shelf {
	return shelf{l.bank.caller, l.ring.ref(l.id), aeadOf(l.note.Key, "pieces")}
}

func (l *Link) inTurn(ctx context.Context, work func() error) error {
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	if l.rival != nil {
		return l.rival
	}
	err := work()
	if errors.Is(err, jobdir.ErrInputChanged) { // The folder has lost its own part, and must read the other's again.
		l.rival, l.note.Entries = err, 0
		err = errors.Join(err, l.saveNote())
	}
	return err
}

func (l *Link) saveNote() error { return l.job.SaveValue(l.note, jobdir.DepositFile) }

// useKey forgets the deposit if that is under another key than the note's.
func (l *Link) useKey(key api.Secret) {
	if key != l.note.Key {
		l.note = note{Key: key, Files: jobdir.Shared{}, KeptRows: l.note.KeptRows}
	}
}

// survey asks what the cluster has.
func (l *Link) survey(ctx context.Context) (err error) {
	l.found, err = api.GetDeposit.Call(ctx, l.bank.caller, l.ring.ref(l.id))
	if err != nil {
		return err
	}
	l.useKey(cmp.Or(l.ring.unwrap(l.id, l.found.Wraps), l.note.Key, api.NewSecret()))
	if l.found.Entries < l.note.Entries {
		l.note.Entries, l.note.Damage = l.found.Entries, "the cluster has lost its last entries"
	}
	return nil
}

// take gives the folder the entries that the survey found.
func (l *Link) take(ctx context.Context, to *jobdir.Arrival) error {
	s := l.shelf()
	for h, err := range s.heads(ctx, l.note.Entries, l.found.Entries) {
		if err = cmp.Or(err, h.damage); err == nil {
			err = s.readEntry(ctx, h, func(name string, v jobdir.Version, content io.Reader) error {
				return to.Take(name, v, content, l.note.Files)
			})
		}
		switch {
		case api.CodeOf(err) == api.Damaged:
			l.note.Damage = err.Error()
		case err != nil:
			return err
		case h.isWhole:
			l.note.Damage = ""
		}
		l.note.Entries++
	}
	return nil
}

func (l *Link) pull(ctx context.Context) error {
	if err := l.survey(ctx); err != nil || l.note.Entries == l.found.Entries {
		return err
	}
	to, err := jobdir.Arrive(ctx, l.job.Dir(), l.id)
	if err != nil {
		return err
	}
	defer to.Close()
	if err := l.take(ctx, to); err != nil {
		return err
	}
	return l.saveNote()
}

// Pull gives the folder what other profiles have deposited.
func (l *Link) Pull(ctx context.Context) error {
	if l == nil {
		return nil
	}
	return l.inTurn(ctx, func() error { return l.pull(ctx) })
}

// Push returns once the deposit has all of the folder that it should.
func (l *Link) Push(ctx context.Context) error {
	if l == nil {
		return nil
	}
	return l.inTurn(ctx, func() error {
		before := l.note.Entries
		names, err := l.job.DepositFiles().Unshared(l.note.Files, l.note.KeptRows)
		if err == nil {
			err = l.push(ctx, names)
		}
		if err != nil || before == l.note.Entries && noteOf(l.job).Entries == before {
			return err
		}
		return l.saveNote()
	})
}

// push adds an entry. If another profile's has taken its place, it reads that first, so each writer has seen all that came before its own.
func (l *Link) push(ctx context.Context, names []string) error {
	for {
		if !l.isWrapped {
			key, err := l.bank.wrap(ctx, l.ring, l.id, cmp.Or(l.note.Key, api.NewSecret()), l.found.Wraps)
			if err != nil {
				return err
			}
			l.useKey(key)
			l.isWrapped = true
		}
		wasFree, err := l.addEntry(ctx, names)
		if err != nil || wasFree {
			return err
		}
		taken := l.note.Entries
		if err := l.pull(ctx); err != nil {
			return err
		} else if l.note.Entries <= taken {
			return api.Errorf(api.Unavailable, "the cluster neither takes nor shows entry %d of the deposit of job %s", taken, l.id)
		}
	}
}

// addEntry adds none if the deposit has the files.
func (l *Link) addEntry(ctx context.Context, names []string) (wasFree bool, err error) {
	w, added, shared := l.shelf().newEntry(ctx), jobdir.Shared{}, l.note.Files
	w.isWhole = l.note.Damage != ""
	if w.isWhole {
		shared = nil
		if names, err = l.job.DepositFiles().Unshared(nil, l.note.KeptRows); err != nil {
			return false, err
		}
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = l.job.DepositFiles().Give(names[i], shared, func(v jobdir.Version, size int64, content io.Reader) error {
			added[names[i]] = v
			return w.add(names[i], v, size, content)
		})
	}
	if err = cmp.Or(w.sending.Wait(), err); err != nil || len(added) == 0 {
		return true, err
	}
	if wasFree, err = w.put(ctx, ident.Hash{}, l.note.Entries, w.encode()); wasFree {
		maps.Copy(l.note.Files, added)
		l.note.Entries, l.note.Damage = l.note.Entries+1, ""
	}
	return wasFree, err
}

// Add is for a [jobdir.Depositor].
func (l *Link) Add(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting[name] = true
}

// waitingWith returns all files that wait, if any of these is among them.
func (l *Link) waitingWith(names []string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.ContainsFunc(names, func(name string) bool { return l.waiting[name] }) {
		return nil
	}
	return slices.Sorted(maps.Keys(l.waiting))
}

// Await is for a [jobdir.Depositor]. One entry takes all files that wait, so a large upload makes far fewer than it has packs.
func (l *Link) Await(ctx context.Context, names ...string) error {
	if l.waitingWith(names) == nil {
		return nil
	}
	return l.inTurn(ctx, func() error {
		all := l.waitingWith(names)
		if all == nil {
			return nil
		}
		if err := l.push(ctx, slices.Concat(all, l.job.DepositFiles().ChangedBySealing())); err != nil {
			return err
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, name := range all {
			if _, isShared := l.note.Files[name]; !isShared { // Another process has removed it as a rival.
				return jobdir.ErrInputChanged
			}
			delete(l.waiting, name)
		}
		return nil
	})
}
