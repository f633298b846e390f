package deposit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A profile has its keys beside its jobs.
type profile struct {
	*Bank
	t    *testing.T
	root string
}

func (c *cluster) login(t *testing.T, key api.Secret) profile {
	return c.loginAt(t, key, t.TempDir())
}

func (c *cluster) loginAt(t *testing.T, key api.Secret, root string) profile {
	token := api.Token{Addrs: []string{"placer.invalid:1"}, Cluster: api.Identity{Envelope: api.EnvelopePublic(envelope)}, DepositKey: key}
	return profile{NewBank(api.NewCallerWith(token, &http.Client{Transport: c})), t, root}
}

func (c *cluster) share(t *testing.T) (profile, api.Secret) {
	p := c.login(t, api.Secret{})
	return p, must.Get(p.ShareKey(t.Context(), p.root))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// texts is an input whose fingerprint is only its program's word.
type texts []string

func (x texts) Measure(group int) (int, int64) { return 1, int64(len(x[group])) }

func (x texts) Reader(context.Context) func(int) ([]intake.Document, error) {
	return func(group int) ([]intake.Document, error) {
		return []intake.Document{{ID: fmt.Sprint("privileged-", group), Bytes: []byte(x[group])}}, nil
	}
}

func (x texts) input() jobdir.Input {
	return jobdir.Input{Groups: len(x), Index: x, Fingerprint: [32]byte{1}}
}

var letters = texts{"alpha", "bravo", "delta"}

// open deposits a job as it is when it opens.
func (p profile) open() *jobdir.Job {
	j := must.Get(jobdir.NewJob(p.root, letters.input(), jobdir.Options{Cap: jobdir.Percent(100)}))
	must.Get(j.Packer().StartPacking(p.t.Context(), letters.input(), api.Prepared{})).Close()
	check(p.t, must.Get(p.Link(p.t.Context(), p.root, j, false)).Push(p.t.Context()))
	return j
}

// upload reports whether a pack would have left the machine.
func (p profile) upload(j *jobdir.Job, link *Link, in texts) (hasLeft bool, _ error) {
	k := must.Get(j.Packer().StartPacking(p.t.Context(), in.input(), api.Prepared{}))
	defer k.Close()
	k.Depositor = link
	isWanted := func(context.Context, *jobdir.Part) (bool, error) { return true, nil }
	err := k.EachPack(p.t.Context(), isWanted, func(context.Context, *jobdir.Part, []byte) error {
		hasLeft = true
		return nil
	})
	return hasLeft, err
}

func (p profile) link(j *jobdir.Job) *Link { return must.Get(p.Link(p.t.Context(), p.root, j, true)) }

// submit makes three entries, of which the last has a body of so many pieces.
func (p profile) submit(pieces int) *jobdir.Job {
	j := p.open()
	must.Get(p.upload(j, p.link(j), letters))
	check(p.t, j.AddAlias("long name"+strings.Repeat(".", pieces*pieceBytes)))
	check(p.t, p.Update(p.t.Context(), p.root, j))
	return j
}

func (p profile) fetch(id ident.Job) (*jobdir.Job, error) {
	return p.Fetch(p.t.Context(), p.root, p.root, id)
}

// contentsOf leaves out what each copy of a folder has for itself.
func contentsOf(t *testing.T, j *jobdir.Job) map[string]string {
	files := map[string]string{}
	check(t, fs.WalkDir(os.DirFS(j.Dir()), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasSuffix(name, "lock") && name != jobdir.DepositFile && name != jobdir.RecordFile {
			files[name] = string(must.Get(os.ReadFile(j.Path(name))))
		}
		return err
	}))
	return files
}

func (p profile) expectCopyOf(j *jobdir.Job) {
	p.t.Helper()
	fetched, err := p.fetch(j.ID())
	check(p.t, err)
	if got, want := contentsOf(p.t, fetched), contentsOf(p.t, j); !maps.Equal(got, want) || fetched.Record().Secret != j.Record().Secret {
		p.t.Errorf("the copy has %v, which differ from %v", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}

func TestTheKeyAloneGivesAFolderBackAndTheClusterSeesNoneOfIt(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j := p.submit(2)
	c.login(t, key).expectCopyOf(j)
	if _, err := c.login(t, api.Secret{}).fetch(j.ID()); api.CodeOf(err) != api.NotFound {
		t.Errorf("a login with no key gets %v", err)
	}
	secret := j.Record().Secret
	c.locked(func() {
		for at, sealed := range c.pieces {
			for _, plain := range [][]byte{[]byte("privileged"), []byte("long name"), []byte(jobdir.RecordFile), must.Get(secret.MarshalText())} {
				if bytes.Contains(sealed, plain) {
					t.Errorf("piece %v has %q", at, plain)
				}
			}
		}
	})
}

func TestAProfileWithNoKeyMakesNoCall(t *testing.T) {
	c := newCluster()
	p := c.login(t, api.Secret{})
	j := p.open()
	check(t, p.Update(t.Context(), p.root, j))
	must.Get(p.fetch(j.ID()))
	c.locked(func() {
		if c.calls > 0 || Has(j) {
			t.Errorf("it made %d calls", c.calls)
		}
	})
}

func TestAPieceThatIsSwappedCutOrLostIsRefusedUntilTheDepositIsMended(t *testing.T) {
	bodyOf := func(c *cluster, id ident.Job, number uint32) place {
		for at := range c.pieces {
			if at.job == id && at.body != (ident.Hash{}) && at.number == number {
				return at
			}
		}
		panic("the deposit has no body")
	}
	swap := func(c *cluster, a, b place) { c.pieces[a], c.pieces[b] = c.pieces[b], c.pieces[a] }
	for name, spoil := range map[string]func(c *cluster, id, other ident.Job){
		"entries in another order": func(c *cluster, id, _ ident.Job) { swap(c, place{job: id, number: 1}, place{job: id, number: 2}) },
		"an older entry again":     func(c *cluster, id, _ ident.Job) { c.pieces[place{job: id, number: 2}] = c.pieces[place{job: id}] },
		"another job's entry":      func(c *cluster, id, other ident.Job) { swap(c, place{job: id}, place{job: other}) },
		"an entry is lost":         func(c *cluster, id, _ ident.Job) { delete(c.pieces, place{job: id, number: 1}) },
		"an entry is cut":          func(c *cluster, id, _ ident.Job) { c.pieces[place{job: id}] = c.pieces[place{job: id}][:99] },
		"a body in another order":  func(c *cluster, id, _ ident.Job) { swap(c, bodyOf(c, id, 0), bodyOf(c, id, 1)) },
		"a body's end is lost":     func(c *cluster, id, _ ident.Job) { delete(c.pieces, bodyOf(c, id, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster()
			p, key := c.share(t)
			j, other, fresh := p.submit(2*strings.Count(name, "body")), p.open(), c.login(t, key)
			c.locked(func() { spoil(c, j.ID(), other.ID()) })
			if _, err := fresh.fetch(j.ID()); api.CodeOf(err) != api.Damaged {
				t.Fatalf("the fetch gives %v", err)
			} else if folders := must.Get(jobdir.Folders(fresh.root)); len(folders) != 1 {
				t.Errorf("a deletion would find %v", folders)
			}
			check(t, p.Deposit(t.Context(), p.root, j, false))
			fresh.expectCopyOf(j)
		})
	}
}

func TestAnotherJobsWholeDepositDoesNotOpen(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j, other := p.open(), p.open()
	c.locked(func() {
		c.wraps[j.ID()], c.pieces[place{job: j.ID()}] = c.wraps[other.ID()], c.pieces[place{job: other.ID()}]
	})
	if got, err := c.login(t, key).fetch(j.ID()); err == nil {
		t.Errorf("it gave %v", got)
	}
}

func TestADepositThatWentBackLacksIDsUntilAProfileThatSawMoreLooksAtIt(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j, fresh := p.submit(0), c.login(t, key)
	c.locked(func() { maps.DeleteFunc(c.pieces, func(at place, _ []byte) bool { return at != place{job: j.ID()} }) })
	if _, err := must.Get(fresh.fetch(j.ID())).Contents().DocumentIDs([]uint32{0}); api.CodeOf(err) != api.Incomplete {
		t.Errorf("its IDs give %v", err)
	}
	must.Get(p.fetch(j.ID()))
	fresh.expectCopyOf(j)
}

func TestOfProfilesThatSealOtherContentsAtOnceOnlyOneUploads(t *testing.T) {
	c := newCluster()
	first, key := c.share(t)
	id, inputs := first.open().ID(), []texts{letters, {"alpha", "BRAVO", "delta"}, {"ALPHA", "bravo", "delta"}}
	profiles, hasLeft := make([]profile, len(inputs)), make([]bool, len(inputs))
	var uploads errgroup.Group
	for i, in := range inputs {
		profiles[i] = c.login(t, key)
		j := must.Get(profiles[i].fetch(id))
		link := profiles[i].link(j)
		uploads.Go(func() (err error) {
			if hasLeft[i], err = profiles[i].upload(j, link, in); !hasLeft[i] && errors.Is(err, jobdir.ErrInputChanged) {
				return nil
			}
			return err
		})
	}
	check(t, uploads.Wait())
	winner := slices.Index(hasLeft, true)
	if winner < 0 || slices.Contains(hasLeft[winner+1:], true) {
		t.Fatalf("these uploaded: %v", hasLeft)
	}
	for _, p := range profiles {
		p.expectCopyOf(must.Get(profiles[winner].fetch(id)))
	}
	for i, p := range profiles {
		j := must.Get(p.fetch(id))
		if hasLeft, err := p.upload(j, p.link(j), inputs[winner]); !hasLeft || err != nil {
			t.Errorf("with the winner's input, profile %d gets %v", i, err)
		}
	}
}

func TestRowsOfKeptDocumentsAreDepositedOnlyOnRequest(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j, colleague := p.open(), c.login(t, key)
	groups := func() []uint32 {
		return slices.Sorted(maps.Keys(must.Get(must.Get(colleague.fetch(j.ID())).Local().LocalResults())))
	}
	check(t, j.Local().SaveLocal([]jobdir.LocalResult{{Group: 1}, {Group: 3}}))
	check(t, errors.Join(p.Update(t.Context(), p.root, j), p.Deposit(t.Context(), p.root, j, false)))
	if got := groups(); !slices.Equal(got, []uint32{1}) {
		t.Errorf("unasked, the deposit has the rows of %v", got)
	}
	if check(t, p.Deposit(t.Context(), p.root, j, true)); !slices.Equal(groups(), []uint32{1, 3}) {
		t.Errorf("on request, it has those of %v", groups())
	}
}

func TestAColleaguesReceiptDoesNotEndThisProfilesClaim(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j, colleague := p.open(), c.login(t, key)
	check(t, errors.Join(j.Claim(), p.Update(t.Context(), p.root, j)))
	theirs := must.Get(colleague.fetch(j.ID()))
	if !theirs.AwaitsReceipt() {
		t.Error("the colleague would take a repeat for a further budget")
	}
	check(t, errors.Join(theirs.Receive(), colleague.Update(t.Context(), colleague.root, theirs)))
	if !must.Get(p.fetch(j.ID())).AwaitsReceipt() || must.Get(c.login(t, key).fetch(j.ID())).AwaitsReceipt() {
		t.Error("the receipt has reached the wrong profiles")
	}
}

func TestADamagedFileIsMendedFromTheDepositAndNeverGoesThere(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j := p.submit(0)
	sound := contentsOf(t, j)
	for name := range sound {
		check(t, os.WriteFile(j.Path(filepath.FromSlash(name)), []byte("rotten"), 0o600))
	}
	check(t, errors.Join(p.Update(t.Context(), p.root, j), p.Deposit(t.Context(), p.root, j, false)))
	if c.login(t, key).expectCopyOf(j); !maps.Equal(contentsOf(t, j), sound) {
		t.Error("the folder is still damaged")
	}
}
