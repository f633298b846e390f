package sim

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
)

// A customer has one job.
type customer struct {
	*world
	secret   keys.JobSecret
	id       ident.Job
	terms    job.Terms
	taskTime time.Duration
	// values is each group's plaintext, and records the same sealed.
	values  []uint64
	records [][]byte

	manifest []byte
	order    job.Order
	proof    []byte

	// poison is the share of groups on which the function always fails.
	poison float64

	submitted, ended bool
	// shortSince is when reads began to find the job waiting for owners, or zero.
	shortSince time.Duration
	// supplied is set once the job has got the owners that it asked for, with nothing left to change its needs.
	supplied bool
	// countedOn is the enrollments that the job reckoned with when it asked.
	countedOn []ident.Enrollment
	record    record
}

// hireCustomers spreads some jobs over the storm, and recruits a fleet that is too small, barely enough or ample.
func (w *world) hireCustomers(storm time.Duration) {
	if w.chance(0.15) {
		w.hireCrowd()
		return
	}
	needed := 0
	for i := range 2 + w.Rand.IntN(4) {
		c := w.newCustomer(w.smallTerms())
		w.customers = append(w.customers, c)
		needed = max(needed, c.terms.Plan(0).OwnersNeeded)
		w.After(time.Duration(min(i, 1))*w.upTo(storm), c.submit)
	}
	w.recruit(max(2, needed+pick(w, []int{-2, 0, 1, 3, needed / 2, needed})))
}

// hireCrowd runs one job on a fleet that is large enough for combines of many groups. Most owners
// then leave for good, so that the rest have room only for parts of those combines.
func (w *world) hireCrowd() {
	c := w.newCustomer(job.Terms{Groups: 60 + w.Rand.Uint32N(60), Cap: 12 + w.Rand.Uint32N(12), MergeMargin: 1, Checks: 1, Combine: true, Weight: 1})
	w.customers = append(w.customers, c)
	w.recruit(64)
	w.After(time.Second, c.submit)
	gone, staying := false, ident.Enrollment(4+w.Rand.IntN(10))
	w.Every(100*time.Millisecond, func() {
		if !gone && len(c.record.reporters) >= int(c.terms.Groups) {
			w.note("most owners leave")
			gone = true
			for _, m := range w.machines {
				m.gone = m.enrollment > staying
			}
		}
	})
}

func (w *world) smallTerms() job.Terms {
	groups := 1 + w.Rand.Uint32N(16<<w.Rand.IntN(3))
	terms := job.Terms{Groups: groups, Cap: max(1, groups/(1+w.Rand.Uint32N(5))), Checks: 1 + w.Rand.Uint32N(6)/5, Combine: w.chance(0.7), Weight: 1}
	if terms.MergeMargin = pick(w, []uint32{0, 0, 1, 1, 2}); terms.MergeMargin == 2 && terms.Cap < max(2, groups/3) {
		terms.MergeMargin = 0 // it would take a large fleet
	}
	return terms
}

func (w *world) newCustomer(terms job.Terms) *customer {
	c := &customer{world: w, terms: terms, secret: keys.JobSecret(w.hash()), taskTime: w.between(20*time.Millisecond, w.between(100*time.Millisecond, 2*time.Second))}
	c.id = c.secret.ID()
	if w.chance(0.1) {
		c.poison = pick(w, []float64{0.05, 0.05, 0.2, min(1, 8/float64(terms.Groups))})
	}
	schedule, groups := c.secret.Keys(), terms.Groups
	for group := range groups {
		c.values = append(c.values, w.Rand.Uint64())
		c.records = append(c.records, schedule.SealGroup(nil, group, binary.BigEndian.AppendUint64(nil, c.values[group])))
	}
	manifest := pack.Manifest{Job: c.id, Terms: c.terms, Incarnation: w.vault.Incarnation(), Nonce: w.hash(), Packs: []pack.Ref{{Size: 1 << 16, Groups: groups}}}
	var err error
	c.order = job.Order{ID: c.id, Terms: c.terms, InputBytes: manifest.InputBytes(), WrappedSecret: c.wrapSecret()}
	c.manifest, c.order.Manifest, err = manifest.Encode()
	check(err)
	c.order.Seed, c.proof = w.signer.Seed(c.order.Manifest)
	c.record = newRecord()
	return c
}

// wrapSecret wraps as the releases without job keys did, with a nonce from the seed. The result goes into the log, so it must replay exactly.
func (c *customer) wrapSecret() []byte {
	key, random := c.vault.Derive("job secrets"), c.hash()
	gcm := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key[:]))))
	nonce := random[:gcm.NonceSize()]
	return gcm.Seal(slices.Clone(nonce), nonce, c.secret[:], c.id[:])
}

func (c *customer) poisoned(task ident.Task) bool {
	return !task.IsCombine() && float64(c.values[task.Index()]) < c.poison*math.MaxUint64
}

func (w *world) customerOf(id ident.Job) *customer {
	return w.customers[slices.IndexFunc(w.customers, func(c *customer) bool { return c.id == id })]
}

// submit is also how a submit is repeated, which must change nothing.
func (c *customer) submit() {
	c.note("submit", "job", c.id, "terms", c.terms)
	if c.chance(0.2) {
		c.mergeOwners()
	}
	bind := directory.Command{Bind: &directory.Bind{Customer: theCustomer, Order: c.order}}
	c.consult(nil, []directory.Command{bind}, func(*view) {
		if !c.submitted {
			c.submitted = true
			c.follow()
			if c.chance(0.15) {
				c.After(c.upTo(6*time.Second), c.cancel)
			}
		}
	})
}

// submitWider offers the same secret with a higher cap.
func (c *customer) submitWider() {
	c.note("submit with a wider cap", "job", c.id)
	wider := c.order
	wider.Terms.Cap, wider.Manifest = wider.Terms.Groups, c.hash()
	c.command(func(outcomes []directory.Outcome) {
		if !errors.Is(outcomes[0].Err, directory.ErrConflict) {
			c.Failf("held, never widened: job %v was submitted again with a higher cap, and the answer was %v", c.id, outcomes[0].Err)
		}
	}, directory.Command{Bind: &directory.Bind{Customer: theCustomer, Order: wider}})
}

func (c *customer) cancel() {
	if c.calm {
		return
	}
	c.note("cancel", "job", c.id)
	c.consult(shard.AppendCancel(nil, c.id, "the customer cancelled the job"), nil, func(v *view) {
		if !v.status.State.Ended() {
			c.Failf("cancel: job %v is %s after its cancel was confirmed", c.id, v.status.State)
		}
	})
}

// follow reads the job now and then, without waiting for earlier reads, and goes on after it has ended.
func (c *customer) follow() {
	if c.closing || c.calm && c.ended {
		return
	}
	c.After(c.upTo(1500*time.Millisecond), c.follow)
	switch kind := c.Rand.IntN(20); {
	case c.calls > maxCalls, c.ended && kind >= 6:
	case kind == 0:
		c.submit()
	case kind == 1:
		c.submitWider()
	case kind%4 == 2:
		c.consult(shard.AppendCheckpoint(nil, c.id), nil, c.audit)
	default:
		c.consult(nil, nil, c.answerHold)
	}
}

// maxCalls keeps reads from piling up while the cluster is down.
const maxCalls = 24

// answerHold does what a hold asks for.
func (c *customer) answerHold(v *view) {
	// A stall of the feed may outlast the storm, and until it ends a shard cannot learn of new owners.
	stalled := c.calm && slices.ContainsFunc(c.shards, func(s *shardGroup) bool { return c.Now() < s.deafUntil })
	if v.status.Hold != job.HoldOwners || c.operator.recruiting || stalled {
		c.shortSince = 0
	} else if c.shortSince == 0 {
		c.shortSince = c.Now()
	}
	switch {
	case v.status.State != job.Held:
	case v.status.Hold != job.HoldOwners:
		c.note("resume from "+string(v.status.Hold), "job", c.id)
		c.consult(shard.AppendResume(nil, c.id, v.status.Notice), nil, func(*view) {})
	case c.shortSince > 0 && c.Now()-c.shortSince > 3*time.Second:
		c.note("recruit for a held job", "job", c.id, "reason", v.status.Reason)
		c.checkEnough(v)
		c.shortSince = 0
		c.recruit(v.status.OwnersMissing)
	}
}

// checkEnough holds a job to its word that so many more owners would be enough. That word is for a clean run,
// and lasts until an owner on whom it counted is away.
func (c *customer) checkEnough(v *view) {
	clean := c.poison == 0 && len(c.record.mistreated) == 0
	if c.supplied && clean && !slices.ContainsFunc(c.countedOn, c.away) {
		c.Failf("progress: job %v got the owners that it asked for, and asks again: %s", c.id, v.status.Reason)
	}
	c.supplied = clean && c.calm && c.operator.quietSince(v.asked)
	if c.countedOn = slices.Clone(c.operator.enrolled); !strings.Contains(v.status.Reason, "seen in the last day") {
		c.countedOn = slices.DeleteFunc(c.countedOn, c.away)
	}
	if c.supplied && !slices.ContainsFunc(c.countedOn, c.away) {
		c.note("recruit for good", "job", c.id)
	}
}

// consult commits commands at the directory and then steps at the job's shard, and checks what comes back.
func (c *customer) consult(steps []byte, commands []directory.Command, then func(*view)) {
	c.call(func(reply answer) {
		asked := c.witness.now()
		c.directory.reach(c.world, func(d *control) {
			d.commit(func(outcomes []directory.Outcome) {
				for _, outcome := range outcomes {
					check(outcome.Err)
				}
				d.ask(c.id, steps, func(j *job.Job) {
					v := viewOf(j, asked)
					c.checkView(v)
					reply(func() {
						c.ended = c.ended || v.status.State.Ended()
						then(v)
					})
				})
			}, commands...)
		})
	})
}
