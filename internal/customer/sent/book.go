// Package sent remembers which documents a customer has sent, one by one. The cap is counted for each upload,
// so sending a document twice lets every owner draw for it twice.
//
// Each upload has a list of keyed digests, with no text or ID, which outlives its job. The cluster keeps the lists,
// sealed to a key that only the customer's people hold. A book is one machine's copy of them.
package sent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// What a book's folder holds, besides the lists that earlier releases kept at its top, and those of each keptForm.
const (
	listsDir = "lists"
	// keysDir has the key of each account.
	keysDir = "keys"
	// ownKeyFile is for the fingerprints of earlier releases, and of uploads made without the account's key.
	ownKeyFile = "key"
	lockFile   = "lock"
)

// A Book is a folder of lists, and what the cluster said of them when it was opened. Many processes may share the folder.
type Book struct {
	// MadeKey tells that the account got its key from this book.
	MadeKey bool

	dir    string
	caller *api.Caller
	keys   *Keyring
	index  api.ListIndex
	// key is the account's, or zero if this machine lacks it.
	key   api.Secret
	lists map[ident.Job]List
	// unreadable has the cause for each list that is in the folder and not in lists.
	unreadable map[ident.Job]error
	unread     Unread
	// keptNothing has the jobs of which only their folders tell that.
	keptNothing map[ident.Job]bool
	// fetchingLarge lets one list of several parts be downloaded at a time.
	fetchingLarge chan struct{}
}

// Open asks the cluster which uploads there are, and reads what the folder has of them.
func Open(ctx context.Context, dir string, caller *api.Caller, keys *Keyring) (*Book, error) {
	index, err := api.Lists.Call(ctx, caller, api.None{})
	if err != nil {
		return nil, err
	}
	b, err := OpenLocal(dir)
	b.caller, b.keys, b.index, b.fetchingLarge = caller, keys, index, make(chan struct{}, 1)
	return b, cmp.Or(err, b.findKey())
}

// OpenLocal reads only the folder, which is enough to Find lists and to add them.
func OpenLocal(dir string) (*Book, error) {
	b := &Book{dir: dir, lists: map[ident.Job]List{}, unreadable: map[ident.Job]error{}, keptNothing: map[ident.Job]bool{}}
	return b, cmp.Or(b.readFolder(filepath.Join(dir, listsDir)), b.readFolder(dir))
}

// Find returns a job's list, if the folder has it.
func (b *Book) Find(job ident.Job) (l List, found bool, _ error) {
	l, found = b.lists[job]
	return l, found, b.unreadable[job]
}

func (b *Book) readFolder(dir string) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		id, notJob := ident.ParseJob(file.Name())
		if notJob != nil || b.Has(id) {
			continue
		}
		l, err := ReadList(filepath.Join(dir, file.Name()), id)
		if err == nil && l.Version == profileVersion {
			l.Key, err = readKey(filepath.Join(dir, ownKeyFile))
			if err == nil && l.Key == (api.Secret{}) {
				err = damaged(filepath.Join(dir, ownKeyFile))
			}
		}
		b.lists[id] = l
		if err != nil {
			delete(b.lists, id)
			b.unreadable[id] = err
		}
	}
	return err
}

// Version is that of the account's lists when the book was opened.
func (b *Book) Version() uint64 { return b.index.Version }

// Account stands for the customer and its cluster.
func (b *Book) Account() ident.Hash { return b.index.Account }

// Listed has the jobs whose lists Version covers.
func (b *Book) Listed() map[ident.Job]bool {
	listed := make(map[ident.Job]bool, len(b.index.Uploads))
	for _, upload := range b.index.Uploads {
		listed[upload.Job] = upload.Listed
	}
	return listed
}

// Has reports whether the folder has a job's list.
func (b *Book) Has(job ident.Job) bool {
	_, found := b.lists[job]
	return found || b.unreadable[job] != nil
}

// Earlier returns the lists that an earlier release kept.
func (b *Book) Earlier() (jobs []ident.Job) {
	for id, l := range b.lists {
		if l.Version == profileVersion {
			jobs = append(jobs, id)
		}
	}
	return jobs
}

// Borrow takes the lists that the cluster has and the folder lacks from among some that are at hand.
// It links their files, since a job's folder may drop its list at any time. One that cannot be linked is fetched after all.
func (b *Book) Borrow(atHand func(ident.Job) (List, bool)) {
	for _, upload := range b.index.Uploads {
		l, found := atHand(upload.Job)
		if !found || !b.canFetch(upload) || b.Has(upload.Job) {
			continue
		}
		path := b.listPath(upload.Job)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.Link(l.path, path)); err == nil || errors.Is(err, fs.ErrExist) {
			_ = b.load(upload.Job) // Without it, the list is fetched.
		}
	}
}

// Ignore leaves out, until the book is next opened, the list of a job that was never offered to a cluster.
func (b *Book) Ignore(job ident.Job) { delete(b.lists, job) }

// Unlisted returns the uploads whose lists neither the cluster nor the folder has, and never had.
func (b *Book) Unlisted() (jobs []ident.Job) {
	for _, upload := range b.index.Uploads {
		if !upload.Listed && !b.Has(upload.Job) {
			jobs = append(jobs, upload.Job)
		}
	}
	return jobs
}

// Add copies in the list of a job that has opened.
func (b *Book) Add(l List) error {
	if err := safefile.WriteWith(b.listPath(l.Job), l.copyTo); err != nil {
		return err
	}
	return b.load(l.Job)
}

// AddUnsettled is Add for the list in an opened job's own folder, if that has one. The job's submit may still be running.
// It then adds the list itself, before it removes that file.
func (b *Book) AddUnsettled(job ident.Job, path string) error {
	if l, err := ReadList(path, job); err == nil {
		if err := b.Add(l); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_ = b.load(job) // Whoever needs a list that is lacking says so.
	return nil
}

// AddPublished is Add for a list that Publish has just found sound. It links the file where it can, since the upload waits meanwhile.
func (b *Book) AddPublished(l List) error {
	path := b.listPath(l.Job)
	if cmp.Or(safefile.MkdirAll(filepath.Dir(path)), os.Link(l.path, path)) != nil {
		return b.Add(l)
	}
	return cmp.Or(safefile.SyncDir(filepath.Dir(path)), b.load(l.Job))
}

func (b *Book) listPath(job ident.Job) string { return filepath.Join(b.dir, listsDir, job.String()) }

func (b *Book) load(job ident.Job) error {
	l, err := ReadList(b.listPath(job), job)
	if err == nil {
		b.lists[job] = l
		delete(b.unreadable, job)
	}
	return err
}

// AddIDs enters a job of which at most the documents' IDs are known.
func (b *Book) AddIDs(ctx context.Context, job ident.Job, ids iter.Seq[string]) error {
	if err := b.writeIDs(ctx, b.listPath(job), job, ids, Send); err != nil {
		return err
	}
	return b.load(job)
}

func (b *Book) writeIDs(ctx context.Context, path string, job ident.Job, ids iter.Seq[string], fate Fate) error {
	key, err := b.ensureKeyFile(ctx, filepath.Join(b.dir, ownKeyFile), api.NewSecret())
	if err != nil {
		return err
	}
	entry, t := Entry{Version: unsketchedVersion, Job: job, Key: key, ByID: true}, new(table)
	keyed := entry.kind().keyer()
	for id := range ids {
		digest := keyed('i', intake.DigestOfID([]byte(id)))
		t.fingerprints = append(t.fingerprints, fingerprint{text: digest, id: uint64(uint32(digest))})
	}
	slices.SortFunc(t.fingerprints, fingerprint.compare)
	return entry.write(path, digests{table: t, fateOf: func(uint32) Fate { return fate }})
}

// Lists returns all that the book has, oldest first.
func (b *Book) Lists() (lists []List) {
	uploads := b.uploads()
	for id, l := range b.lists {
		upload, known := uploads[id]
		l.Gone = upload.Gone || !known
		lists = append(lists, l)
	}
	slices.SortFunc(lists, func(l, m List) int {
		return cmp.Or(cmp.Compare(b.Age(l.Job), b.Age(m.Job)), bytes.Compare(l.Job[:], m.Job[:]))
	})
	return lists
}

// Age is as the cluster's index has it.
func (b *Book) Age(job ident.Job) int { return b.index.Age(job) }

func (b *Book) uploads() map[ident.Job]api.Upload {
	uploads := make(map[ident.Job]api.Upload, len(b.index.Uploads))
	for _, upload := range b.index.Uploads {
		uploads[upload.Job] = upload
	}
	return uploads
}

// Readers has the conditions of all runs of each upload that has any.
func (b *Book) Readers() map[ident.Job]job.Readers {
	all := map[ident.Job]job.Readers{}
	for _, upload := range b.index.Uploads {
		if !upload.Readers.IsZero() {
			all[upload.Job] = upload.Readers
		}
	}
	return all
}

// IsGone reports whether a job was opened once, and the cluster has it no more.
func (b *Book) IsGone(job ident.Job) bool { return b.uploads()[job].Gone }

// Jobs returns every job that the cluster or the folder has a list for, or had one.
func (b *Book) Jobs() []ident.Job {
	all := b.Listed()
	for id := range b.lists {
		all[id] = true
	}
	for id := range b.unreadable {
		all[id] = true
	}
	return slices.Collect(maps.Keys(all))
}
