package deposit

import (
	"errors"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func (p profile) replace(evenIfLost bool) (Replacement, error) {
	return p.ReplaceKey(p.t.Context(), p.root, p.root, evenIfLost)
}

func (c *cluster) refuse(method string) { c.locked(func() { c.refused = method }) }

// opens reports whether a key opens what is stored of a job, whatever the servers would give out.
func (c *cluster) opens(key api.Secret, id ident.Job) (opens bool) {
	c.locked(func() { opens = ring{key}.unwrap(id, c.wraps[id]) != api.Secret{} })
	return opens
}

func TestAReplacedKeyOpensNothingAndIsNeverSealedUnderAgain(t *testing.T) {
	c := newCluster()
	p, old := c.share(t)
	stale := c.login(t, old)
	theirs := stale.open()
	done := must.Get(p.replace(false))
	if done.Moved != 1 || c.opens(old, theirs.ID()) {
		t.Errorf("the replacement is %+v", done)
	}
	c.login(t, done.Key).expectCopyOf(theirs)
	must.Get(stale.fetch(theirs.ID()))
	if _, err := stale.Link(t.Context(), stale.root, theirs, false); !errors.Is(err, ErrReplaced) {
		t.Errorf("a submit with the old key gives %v", err)
	}
	c.locked(func() { c.keys = c.keys[:1] })
	again := c.loginAt(t, old, p.root)
	if _, err := again.Link(t.Context(), again.root, theirs, false); !errors.Is(err, ErrReplaced) {
		t.Errorf("once the cluster shows the old key again, a submit gives %v", err)
	}
}

func TestAReplacementThatIsInterruptedLosesNothing(t *testing.T) {
	for _, step := range []string{api.SetDepositKey.Name, api.Jobs.Name, api.WrapDeposit.Name} {
		c := newCluster()
		p, old := c.share(t)
		j := c.login(t, old).open()
		c.refuse(step)
		if _, err := p.replace(false); err == nil {
			t.Fatalf("it needs no %s", step)
		}
		c.refuse("")
		p = c.loginAt(t, api.Secret{}, p.root)
		key := must.Get(p.ShareKey(t.Context(), p.root))
		if (key == old) != (step == api.SetDepositKey.Name) {
			t.Errorf("after a failure at %s the wrong key is shared", step)
		}
		c.login(t, key).expectCopyOf(j)
		c.login(t, must.Get(p.replace(false)).Key).expectCopyOf(j)
		if c.opens(old, j.ID()) || c.opens(key, j.ID()) {
			t.Errorf("after a failure at %s an earlier key still opens the job", step)
		}
	}
}

func TestAKeyThatIsLostIsReplacedOnlyOnRequestAndFoldersBringTheirJobsBack(t *testing.T) {
	c := newCluster()
	first, old := c.share(t)
	elsewhere, own := first.open(), c.login(t, old).open()
	p := c.login(t, api.Secret{})
	if _, err := p.ShareKey(t.Context(), p.root); !errors.Is(err, ErrNoKey) {
		t.Errorf("sharing gives %v", err)
	}
	if _, err := p.replace(false); !errors.Is(err, ErrWouldLose) {
		t.Errorf("unasked, it gives %v", err)
	}
	done := must.Get(p.ReplaceKey(t.Context(), p.root, own.Path(".."), true))
	if done.Moved != 1 || !slices.Equal(done.Closed, []ident.Job{elsewhere.ID()}) {
		t.Errorf("the replacement is %+v", done)
	}
	first = c.loginAt(t, done.Key, first.root)
	check(t, first.Deposit(t.Context(), first.root, elsewhere, false))
	fresh := c.login(t, done.Key)
	fresh.expectCopyOf(own)
	fresh.expectCopyOf(elsewhere)
}

func TestAClusterThatHasLostTheKeyIsGivenItAgain(t *testing.T) {
	c := newCluster()
	p, key := c.share(t)
	j := p.open()
	c.locked(func() { c.keys = nil })
	c.login(t, key).expectCopyOf(j)
}
