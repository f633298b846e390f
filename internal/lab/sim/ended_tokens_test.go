package sim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger"
	"capline/internal/ledger/replica"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

// A call can wait in three places after its token was checked: at the store, in the directory's line, and on its way to a shard.
// These tests stop each call that changes something in each place that it passes, and end its token.

// A suspect is an account whose token will end.
type suspect struct {
	*client.Client
	role  client.Role
	name  string
	token api.Token
	// heir has the account's new token, once there is one.
	heir *client.Client
}

func (w *world) suspect(role client.Role, name string) *suspect {
	token := must.Get(w.operator.Invite(w.ctx, role, name))[0].Token
	return &suspect{Client: w.clientOf(name, token.Encode()), role: role, name: name, token: token}
}

func (w *world) endSuspect(s *suspect, ending api.Standing) {
	if token := w.endToken(s.role, s.name, ending); token != "" {
		s.heir = w.clientOf(s.name, token)
	}
}

// A callKind is one that changes something. prepare returns the call, and what shows its effect if world.effects does not.
type callKind struct {
	name    string
	role    client.Role
	prepare func(*world, *suspect) (call func() error, look func() any)
	// only, if set, has the endings that can be tried.
	only []api.Standing
}

func (c callKind) endings() []api.Standing {
	if c.only != nil {
		return c.only
	}
	return endings
}

// ready returns a call of a new account's, and a look at all that it could change.
func (w *world) ready(c callKind) (s *suspect, call func() error, look func() string) {
	s = w.suspect(c.role, c.name+"-"+freshName())
	call, more := c.prepare(w, s)
	time.Sleep(time.Second)
	return s, call, func() string {
		if more == nil {
			return w.effects()
		}
		return fmt.Sprintln(w.effects(), more())
	}
}

func freshName() string { return api.NewSecret().Hash().String()[:16] }

func errorOf[T any](_ T, err error) error { return err }

// effects is what an operator can see of any call's.
func (w *world) effects() string {
	var all strings.Builder
	for _, j := range must.Get(w.operator.Jobs(w.ctx)) {
		stored := j.Stored
		if j.Rerun != nil { // The cluster itself gives it its groups.
			stored = 0
		}
		fmt.Fprintln(&all, j.ID, j.State.Ended(), stored, j.Released)
	}
	for _, role := range []client.Role{client.Owner, client.Customer, client.Operator} {
		fmt.Fprintln(&all, role, len(must.Get(w.operator.Accounts(w.ctx, role))))
	}
	fmt.Fprint(&all, len(must.Get(w.operator.Merges(w.ctx))))
	return all.String()
}

// listsOf shows a customer's record of what it has sent. No token can see that of one who is barred.
func (w *world) listsOf(s *suspect) func() any {
	return func() any {
		viewer := s.Client
		if s.heir != nil {
			viewer = s.heir
		}
		index := must.Get(api.Lists.Call(w.ctx, viewer.Caller(), api.None{}))
		return fmt.Sprint(index.Key, index.Uploads)
	}
}

// addModule returns a placer's answer to an upload under a ticket.
func (w *world) addModule(addr string, job ident.Job, authorization string) int {
	data := []byte("a module that the job does not use")
	request := must.Get(http.NewRequest(http.MethodPut, "https://"+addr+pack.UploadRoot+pack.Modules.Key(job, sha256.Sum256(data)), bytes.NewReader(data)))
	request.Header.Set("Authorization", authorization)
	reply := must.Get(w.operator.Caller().HTTP().Do(request))
	_ = reply.Body.Close()
	return reply.StatusCode
}

var reissued = []api.Standing{"reissued"}

// callsAtTheStore are the calls that may wait for the store before they take effect.
func callsAtTheStore() []callKind {
	submit := func(w *world, s *suspect) func() error {
		return func() error { return errorOf(w.submit(w.ctx, s.Client)) }
	}
	return []callKind{
		{"submit", client.Customer, func(w *world, s *suspect) (func() error, func() any) { return submit(w, s), nil }, nil},
		{"submit-with-its-key-and-list", client.Customer, func(w *world, s *suspect) (func() error, func() any) { return submit(w, s), w.listsOf(s) }, reissued},
		{"put-list", client.Customer, putListOfAnOpenJob, nil},
		{"put-supplement", client.Customer, putSupplement, reissued},
		{"prepare", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			var prepared api.Prepared
			return func() (err error) {
				prepared, err = api.Prepare.Call(w.ctx, s.Caller(), api.PrepareRequest{Secret: api.NewSecret()})
				return err
			}, func() any { return prepared.Ticket != "" }
		}, nil},
		{"rerun", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			j := w.cancelled(s)
			return func() error { return errorOf(s.Rerun(w.ctx, j, client.RerunOptions{Weight: 2})) }, nil
		}, nil},
		{"delete", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			j := must.Get(w.submit(w.ctx, s.Client))
			return func() error { return s.Delete(w.ctx, j.ID()) }, nil
		}, nil},
		{"delete-runs", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			j := w.cancelled(s)
			rerun := must.Get(s.Rerun(w.ctx, j, client.RerunOptions{Weight: 2}))
			return func() error { return s.DeleteRuns(w.ctx, j.ID(), []ident.Job{rerun.Job.ID()}) }, nil
		}, nil},
		{"invite-a-customer", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			return func() error { return errorOf(s.Invite(w.ctx, client.Customer, freshName())) }, nil
		}, nil},
	}
}

// putListOfAnOpenJob ends in the command that lists an earlier release's job. Today's are listed already, so only its success shows.
func putListOfAnOpenJob(w *world, s *suspect) (func() error, func() any) {
	part, listed := api.ListPart{Job: w.cancelled(s).ID(), Sealed: []byte{1}}, false
	return func() error {
		_, err := api.PutList.Call(w.ctx, s.Caller(), part)
		listed = err == nil
		return err
	}, func() any { return listed }
}

func putSupplement(w *world, s *suspect) (func() error, func() any) {
	part := api.SupplementPart{ListPart: api.ListPart{Job: w.cancelled(s).ID(), Sealed: []byte{1}}, Name: ident.Hash{1}}
	return func() error { return errorOf(api.PutSupplement.Call(w.ctx, s.Caller(), part)) }, w.listsOf(s)
}

// cancelled returns an archived job that nobody has read.
func (w *world) cancelled(s *suspect) *client.Job {
	j := must.Get(w.submit(w.ctx, s.Client))
	w.archive(j.ID())
	return j
}

func (w *world) archive(id ident.Job) {
	for status := must.Get(w.operator.Cancel(w.ctx, id)); !status.Archived; status = must.Get(w.operator.Status(w.ctx, id)) {
		time.Sleep(100 * time.Millisecond)
	}
}

// A turnstile stops one of the requests that ledgers make of the store on callers' behalf.
type turnstile struct {
	// left counts down to the one that is stopped.
	left            atomic.Int64
	stopped, passed chan struct{}
}

func (s *turnstile) approach(h *host, a access) {
	ownWork := strings.HasPrefix(a.key, "marks/") || strings.HasPrefix(a.key, "logs/") ||
		strings.HasPrefix(a.key, "clusters/") && !strings.HasPrefix(a.key, "clusters/claims/") ||
		strings.HasPrefix(a.key, "keys/") && !a.writes
	if strings.HasPrefix(h.name, "ledger") && !ownWork && s.left.Add(-1) == 0 {
		s.stopped <- struct{}{}
		<-s.passed
	}
}

func TestNoCallTakesEffectAfterItsTokenHasEndedWhereverItWasStopped(t *testing.T) {
	t.Parallel()
	for _, kind := range callsAtTheStore() {
		t.Run(kind.name, func(t *testing.T) { play(t, 3, stopAtEachStep(kind)) })
	}
}

func TestALaterPartOfAnOpenJobsListIsNotStoredAfterItsTokenHasEnded(t *testing.T) {
	play(t, 3, stopAtEachStep(callKind{"put-list", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
		id := w.cancelled(s).ID()
		return func() error {
				return errorOf(api.PutList.Call(w.ctx, s.Caller(), api.ListPart{Job: id, Number: 1, Sealed: []byte{1}}))
			}, func() any {
				part := api.ListPart{Job: id, Number: 1, StoredBy: w.ledgers[0].config.Vault().Incarnation()}
				return errorOf(api.GetList.Call(w.ctx, cmp.Or(s.heir, s.Client).Caller(), part)) == nil
			}
	}, reissued}))
}

func stopAtEachStep(kind callKind) func(*world) {
	return func(w *world) {
		gate := &turnstile{stopped: make(chan struct{}), passed: make(chan struct{})}
		w.bucket.watch(gate.approach)
		w.open()
		dice := w.plan.dice(streamOperator)
		for step, stopped := int64(1), true; stopped; step++ {
			s, call, look := w.ready(kind)
			first, done := look(), make(chan error, 1)
			gate.left.Store(step)
			go func() { done <- call() }()
			select {
			case <-gate.stopped:
			case err := <-done:
				if gate.left.Store(0); step == 1 || err != nil || look() == first {
					w.failf("%s has %d steps at the store, gives %v, or shows no effect when it is left alone", kind.name, step-1, err)
				}
				stopped = false
				continue
			}
			ending := pick(dice, kind.endings()...)
			w.say("%s is stopped at step %d, and its token %s", kind.name, step, ending)
			w.endSuspect(s, ending)
			before := look()
			gate.passed <- struct{}{}
			w.say("it gives %v", <-done)
			time.Sleep(time.Second)
			if after := look(); after != before {
				w.failf("%s took effect after its token was %s: from\n%s\nto\n%s", kind.name, ending, before, after)
			}
		}
	}
}

// callsAtTheDirectory are the calls that are one command.
func (w *world) callsAtTheDirectory() []callKind {
	machinesOf := func(s *suspect) func() any {
		return func() any { return must.Get(w.operator.Machines(w.ctx, s.name)) }
	}
	accountOf := func(s *suspect) api.Account {
		all := must.Get(w.operator.Accounts(w.ctx, s.role))
		return all[slices.IndexFunc(all, func(a api.Account) bool { return a.Name == s.name })]
	}
	enroll := func(s *suspect, machine api.MachineRef) error {
		return errorOf(api.Enroll.Call(w.ctx, s.Caller(), machine))
	}
	return []callKind{
		{"enroll", client.Owner, func(w *world, s *suspect) (func() error, func() any) {
			return func() error { return enroll(s, api.MachineOf(api.NewSecret())) }, machinesOf(s)
		}, nil},
		{"leave", client.Owner, func(w *world, s *suspect) (func() error, func() any) {
			machine := api.MachineOf(api.NewSecret())
			w.demand(enroll(s, machine), "enrolling")
			return func() error { return errorOf(api.Leave.Call(w.ctx, s.Caller(), machine)) },
				func() any { return must.Get(w.operator.Machines(w.ctx, s.name))[0].Standing == api.Left }
		}, []api.Standing{client.Suspended, client.Revoked}},
		{"release", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			ref := api.JobRef{Job: w.cancelled(s).ID()}
			return func() error { return errorOf(api.Release.Call(w.ctx, s.Caller(), ref)) }, nil
		}, nil},
		{"set-list-key", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			return func() error { return errorOf(api.SetListKey.Call(w.ctx, s.Caller(), ident.Hash{1})) }, w.listsOf(s)
		}, reissued},
		{"delete", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			j := w.cancelled(s)
			return func() error { return s.Delete(w.ctx, j.ID()) }, nil
		}, nil},
		{"delete-runs", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
			j := w.cancelled(s)
			rerun := must.Get(s.Rerun(w.ctx, j, client.RerunOptions{Weight: 2})).Job.ID()
			w.archive(rerun)
			return func() error { return s.DeleteRuns(w.ctx, j.ID(), []ident.Job{rerun}) }, nil
		}, nil},
		{"put-list", client.Customer, putListOfAnOpenJob, nil},
		{"invite", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			return func() error { return errorOf(s.Invite(w.ctx, client.Operator, freshName())) }, nil
		}, nil},
		{"invite-owners", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			names := make([]string, 500)
			for i := range names {
				names[i] = freshName()
			}
			return func() error { return errorOf(s.Invite(w.ctx, client.Owner, names...)) }, nil
		}, nil},
		{"standing", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			other := w.suspect(client.Customer, freshName())
			request := client.StandingRequest{Role: other.role, Names: []string{other.name}, Standing: client.Revoked}
			return func() error { return s.SetStanding(w.ctx, request) }, func() any { return accountOf(other).Standing }
		}, nil},
		{"quota", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			other := w.suspect(client.Customer, freshName())
			return func() error {
					return s.SetQuota(w.ctx, client.QuotaRequest{Customer: other.name, Stored: new(int64(1))})
				},
				func() any { return accountOf(other).Stored.Quota }
		}, nil},
		{"reissue", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			other := w.suspect(client.Customer, freshName())
			return func() error { return errorOf(s.Reissue(w.ctx, other.role, other.name)) }, func() any { return errorOf(other.WhoAmI(w.ctx)) }
		}, nil},
		{"merge", client.Operator, func(w *world, s *suspect) (func() error, func() any) {
			one, other := w.suspect(client.Owner, freshName()), w.suspect(client.Owner, freshName())
			return func() error { return errorOf(s.Merge(w.ctx, one.name, other.name)) }, nil
		}, nil},
	}
}

// A tappedFolder shows what a replica appends to its log, before the disk has it.
type tappedFolder struct {
	replica.FS
	tap func([]byte)
}

func (f tappedFolder) CreateLog(name string) (replica.File, error) {
	file, err := f.FS.CreateLog(name)
	return tappedLog{file, f.tap}, err
}

type tappedLog struct {
	replica.File
	tap func([]byte)
}

func (l tappedLog) WriteAt(p []byte, offset int64) (int, error) {
	l.tap(p)
	return l.File.WriteAt(p, offset)
}

// endingCommand finds the name of an account whose token an entry of the directory ends.
var endingCommand = regexp.MustCompile(`"(?:standing|reissue)":\{[^}]*"names?":\[?"([^"]+)"`)

func TestNoCallTakesEffectFromBehindAnEndingThatHasYetToCommit(t *testing.T) {
	play(t, 3, func(w *world) {
		var until atomic.Int64
		var awaited atomic.Pointer[suspect]
		logged := make(chan struct{}, 1)
		// Marks are held only once the ending is in a log. Any sooner, they could hold an entry of the cluster's own.
		// The ending and the call would both wait for that at their barriers, and then go on in either order.
		hold := func(written []byte) {
			for _, found := range endingCommand.FindAllSubmatch(written, -1) {
				if s := awaited.Load(); s != nil && s.name == string(found[1]) && awaited.CompareAndSwap(s, nil) {
					until.Store(time.Now().Add(400 * time.Millisecond).UnixNano())
					logged <- struct{}{}
				}
			}
		}
		w.surround = func(_ *host, around *ledger.Surroundings) {
			mount := around.WrapFolder
			around.WrapFolder = func(group replica.GroupID, fs replica.FS) replica.FS {
				if group != replica.GroupID(layout.Directory) {
					return mount(group, fs)
				}
				return tappedFolder{mount(group, fs), hold}
			}
		}
		w.bucket.watch(func(_ *host, a access) {
			if strings.HasPrefix(a.key, "marks/") && a.writes { // No entry commits before its mark.
				time.Sleep(time.Until(time.Unix(0, until.Load())))
			}
		})
		w.open()
		for _, kind := range w.callsAtTheDirectory() {
			_, call, look := w.ready(kind)
			if before, err := look(), call(); err != nil || look() == before {
				w.failf("%s gives %v, or shows no effect when it is left alone", kind.name, err)
			}
			for _, ending := range kind.endings() {
				s, call, look := w.ready(kind)
				before := look()
				awaited.Store(s)
				var ended sync.WaitGroup
				ended.Go(func() { w.endSuspect(s, ending) })
				select {
				case <-logged:
				case <-time.After(time.Minute):
					w.failf("no log shows that the token of %s was %s", s.name, ending)
				}
				err := call()
				ended.Wait()
				time.Sleep(time.Second)
				if after := look(); err == nil || after != before {
					w.failf("%s gave %v after its token was %s, and changed\n%s\nto\n%s", kind.name, err, ending, before, after)
				}
			}
		}
	})
}

func TestNoCallOnItsWayToAShardTakesEffectAfterItsTokenHasEnded(t *testing.T) {
	play(t, 3, func(w *world) {
		var until atomic.Int64
		w.surround = lagging(func() (from, to *host) { return w.ledgers[0].host, w.ledgers[1].host }, &until)
		held := make(chan struct{}, 1)
		hold := func() {
			until.Store(time.Now().Add(3 * time.Second).UnixNano())
			held <- struct{}{}
		}
		var storing atomic.Bool
		w.bucket.watch(func(h *host, a access) {
			if h == w.ledgers[0].host && strings.Contains(a.key, "/"+string(pack.Packs)+"/") && storing.Swap(false) {
				hold()
			}
		})
		w.open()
		about := func(do func(*suspect, ident.Job) error) func(*world, *suspect) (func() error, func() any) {
			return func(w *world, s *suspect) (func() error, func() any) {
				owner := s.Client
				if s.role == client.Operator {
					owner = w.customer
				}
				id := must.Get(w.submit(w.ctx, owner)).ID()
				return func() error { hold(); return do(s, id) }, nil
			}
		}
		cancel := about(func(s *suspect, id ident.Job) error { return errorOf(s.Cancel(w.ctx, id)) })
		for _, kind := range []callKind{
			{"cancel", client.Operator, cancel, nil},
			{"cancel", client.Customer, cancel, nil},
			{"resume", client.Customer, about(func(s *suspect, id ident.Job) error { return errorOf(s.Resume(w.ctx, id, 0)) }), nil},
			{"give-up", client.Customer, about(func(s *suspect, id ident.Job) error { return errorOf(s.GiveUp(w.ctx, id, 0)) }), nil},
			{"transcript", client.Customer, about(func(s *suspect, id ident.Job) error { return errorOf(s.Transcript(w.ctx, id)) }), nil},
			{"store", client.Customer, func(w *world, s *suspect) (func() error, func() any) {
				return func() error { storing.Store(true); return errorOf(w.submit(w.ctx, s.Client)) }, nil
			}, nil},
		} {
			for _, ending := range kind.endings() {
				s, call, _ := w.ready(kind)
				done := make(chan error, 1)
				go func() { done <- call() }()
				<-held
				time.Sleep(200 * time.Millisecond)
				if w.endSuspect(s, ending); time.Now().UnixNano() > until.Load() {
					w.failf("%s was not held for long enough", kind.name)
				}
				err := <-done
				jobs := must.Get(w.operator.Jobs(w.ctx))
				j := jobs[len(jobs)-1]
				// A revocation ends the job itself, and the call may be answered from its archive.
				if !strings.Contains(j.Reason, "revoked") && (err == nil || j.State.Ended()) || kind.name == "store" && j.Stored > 0 {
					w.failf("after its caller was %s, %s gave %v, and the job is %s (%s) with %d groups", ending, kind.name, err, j.State, j.Reason, j.Stored)
				}
				w.archive(j.ID) // so that the next is on shard 1 too, which ledger 2 leads
			}
		}
	})
}

func TestATicketEndsWithItsTokenUnderAnyLeaderAndAtAnyPlacer(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var tries []func(addr string) int
		for _, ending := range endings {
			s := w.suspect(client.Customer, string(ending))
			prepared := must.Get(api.Prepare.Call(w.ctx, s.Caller(), api.PrepareRequest{Secret: api.NewSecret()}))
			tries = append(tries, func(addr string) int { return w.addModule(addr, prepared.Job, "Bearer "+prepared.Ticket) })
			w.endSuspect(s, ending)
		}
		w.refuse(refusal{prefix: "uploads/", reads: true}) // A new leader has yet to learn whose tickets these are.
		for leader := range 2 {
			for i, try := range tries {
				for _, p := range w.placers {
					if got := try(p.addr.String()); got != http.StatusUnprocessableEntity {
						w.failf("under leader %d, the ticket of a token that was %s got %d at %s", leader+1, endings[i], got, p.name)
					}
				}
			}
			if leader == 0 {
				kill(w.ledgers[0])
				time.Sleep(5 * time.Second)
			}
		}
	})
}
