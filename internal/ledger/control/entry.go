package control

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"capline/internal/api"
	"capline/internal/core/directory"
	"capline/internal/core/layout"
	"capline/internal/ident"
)

const (
	// maxCalls is the most calls that a node works on at once.
	maxCalls = 8192
	// answerWithin is under a client's first time-out, so that it hears why a call is stuck.
	answerWithin = 5 * time.Second
	// slowAnswerWithin is for calls whose work grows with the job or the blob store.
	slowAnswerWithin = 2 * time.Minute
)

// A forwarded call is on its way to the directory's leader, still sealed.
type forwarded struct {
	Sealed []byte
	From   netip.Addr
}

var forwardRPC = rpc[forwarded, []byte]("/v1/control/call")

// A caller is the authenticated maker of a call, at the directory's leader.
type caller struct {
	*Server
	directory *localDirectory

	role directory.Role
	id   uint32
	name string
	from netip.Addr
	// version is the directory's when the call was authenticated.
	version uint64
	// seen is the version that a dated call quotes. What was made after it does not exist for the call.
	seen uint64
}

type handler struct {
	roles  []api.Role
	dated  bool
	within time.Duration
	serve  func(*caller, context.Context, []byte) (any, error)
}

func handle[Q, R any](handlers map[string]handler, m api.Method[Q, R], within time.Duration, serve func(*caller, context.Context, Q) (R, error)) {
	handlers[m.Name] = handler{m.Roles, m.Dated, within, func(c *caller, ctx context.Context, body []byte) (any, error) {
		var request Q
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, api.Errorf(api.Invalid, "the %s call is malformed: %.200s", m.Name, err)
		}
		return serve(c, ctx, request)
	}}
}

func (*Server) routes() map[string]handler {
	h := map[string]handler{}
	handle(h, api.WhoAmI, answerWithin, (*caller).whoAmI)
	handle(h, api.Enroll, answerWithin, (*caller).enroll)
	handle(h, api.Leave, answerWithin, (*caller).leave)

	handle(h, api.Plan, answerWithin, (*caller).plan)
	handle(h, api.Prepare, answerWithin, (*caller).prepare)
	handle(h, api.Submit, slowAnswerWithin, (*caller).submit)
	handle(h, api.Jobs, slowAnswerWithin, (*caller).jobs)
	handle(h, api.Status, answerWithin, (*caller).status)
	handle(h, api.Exposures, answerWithin, (*caller).exposures)
	handle(h, api.Results, answerWithin, (*caller).results)
	handle(h, api.Cancel, answerWithin, (*caller).cancel)
	handle(h, api.Resume, answerWithin, (*caller).resume)
	handle(h, api.Delete, slowAnswerWithin, (*caller).delete)
	handle(h, api.Transcript, slowAnswerWithin, (*caller).transcript)
	handle(h, api.Records, answerWithin, (*caller).records)

	handle(h, api.Invite, answerWithin, (*caller).invite)
	handle(h, api.Accounts, answerWithin, (*caller).accounts)
	handle(h, api.Machines, answerWithin, (*caller).machines)
	handle(h, api.SetStanding, answerWithin, (*caller).setStanding)
	handle(h, api.Merge, slowAnswerWithin, (*caller).merge)
	handle(h, api.Merges, answerWithin, (*caller).merges)
	handle(h, api.Hints, answerWithin, (*caller).hints)
	handle(h, api.Fleet, answerWithin, (*caller).fleet)
	handle(h, api.ClusterStatus, answerWithin, (*caller).clusterStatus)
	return h
}

func (s *Server) serveCall(w http.ResponseWriter, r *http.Request) {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	default:
		http.Error(w, "this ledger has too many calls in progress", http.StatusServiceUnavailable)
		return
	}
	sealed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, api.MaxCall))
	if err != nil {
		http.Error(w, "the call is too large or cut short", http.StatusRequestEntityTooLarge)
		return
	}
	from, _ := netip.ParseAddr(r.Header.Get(api.ClientHeader)) // without it there is only a hint less
	reply, err := s.enter(r.Context(), forwarded{sealed, from})
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_, _ = w.Write(reply)
}

// enter answers a call here or at the directory's leader. Its only error is api.ErrEnvelope.
func (s *Server) enter(ctx context.Context, f forwarded) ([]byte, error) {
	call, key, err := api.OpenCall(s.Vault.EnvelopeKey(), f.Sealed)
	if err != nil {
		return nil, err
	}
	h, known := s.handlers[call.Method]
	if !known {
		return key.Seal(nil, api.Errorf(api.Invalid, "this cluster has no call named %.40q: use a program of its version", call.Method)), nil
	}
	if call.Method == api.ClusterStatus.Name && s.knownOperator(call.Token) {
		return key.Seal(s.Mesh.Survey(ctx), nil), nil
	}
	// The leader's own deadline comes first, because it knows better what the call is waiting for.
	ctx, cancel := context.WithTimeout(ctx, h.within+time.Second)
	defer cancel()
	reply, err := s.answer(ctx, call, key, f.From)
	if err != nil {
		if reply, err = forwardRPC.call(ctx, s.Mesh, layout.Directory, f); err != nil {
			return key.Seal(nil, err), nil
		}
	}
	return reply, nil
}

// knownOperator trusts this node's own replica, which may be behind. That is enough only for the cluster's health.
func (s *Server) knownOperator(token api.Secret) (known bool) {
	if d := s.directory.Load(); d != nil {
		d.inspect(func(state *directory.State) {
			role, id := state.Holder(token.Hash())
			known = role == directory.Operator && state.Admit(role, id) == nil
		})
	}
	return known
}

func (s *Server) serveForwarded(ctx context.Context, f forwarded) ([]byte, error) {
	if _, err := s.leadingDirectory(); err != nil {
		return nil, err
	}
	call, key, err := api.OpenCall(s.Vault.EnvelopeKey(), f.Sealed)
	if err != nil {
		return nil, err
	}
	return s.answer(ctx, call, key, f.From)
}

// answer returns the sealed reply or refusal, or an error if another node must take the call.
func (s *Server) answer(ctx context.Context, call api.Call, key api.ReplyKey, from netip.Addr) ([]byte, error) {
	d, err := s.leadingDirectory()
	h, known := s.handlers[call.Method]
	if err != nil || !known {
		return nil, errors.Join(err, ErrNotLeading)
	}
	ctx, cancel := context.WithTimeout(ctx, h.within)
	defer cancel()
	c := &caller{Server: s, directory: d, from: from, seen: math.MaxUint64}
	var reply any
	if err = c.authenticate(ctx, call, h); err == nil {
		reply, err = h.serve(c, ctx, call.Body)
	}
	if deposed(err) {
		return nil, err
	}
	return key.Seal(reply, coded(err)), nil
}

var apiRoles = []api.Role{directory.Owner: api.Owner, directory.Customer: api.Customer, directory.Operator: api.Operator}

func (c *caller) authenticate(ctx context.Context, call api.Call, h handler) error {
	hash := call.Token.Hash()
	var barred error
	err := c.directory.barrier(ctx, func(state *directory.State) {
		if c.role, c.id = state.Holder(hash); c.id != 0 {
			c.name, c.version, barred = state.Account(c.role, c.id).Name, state.Version(), state.Admit(c.role, c.id)
		}
	})
	switch {
	case err != nil:
		return err
	case c.id == 0:
		return api.Errorf(api.Unauthorized, "the cluster does not know this token: ask its operator for a new one")
	case barred != nil:
		return barred
	case !slices.Contains(h.roles, apiRoles[c.role]):
		return api.Errorf(api.Forbidden, "this token has the role %s, and %s takes the role %s", c.role, call.Method, h.roles[0])
	case h.dated && call.Seen.Incarnation != c.Vault.Incarnation():
		return api.Errorf(api.Conflict, "the cluster was restored from a backup after this call was made: look again, and repeat it if need be")
	case h.dated:
		c.seen = call.Seen.Version
	}
	return nil
}

func (c *caller) whoAmI(context.Context, api.None) (api.Who, error) {
	now := api.Moment{Incarnation: c.Vault.Incarnation(), Version: c.version}
	return api.Who{Role: apiRoles[c.role], Name: c.name, Now: now, Attest: c.attested}, nil
}

func (c *caller) clusterStatus(ctx context.Context, _ api.None) (layout.Health, error) {
	return c.Mesh.Survey(ctx), nil
}

func (c *caller) enroll(ctx context.Context, ref api.MachineRef) (api.SealedEnrollment, error) {
	enrollment := ident.Enrollment(c.id)
	sealer, err := ref.Sealer()
	if err != nil {
		return api.SealedEnrollment{}, err
	}
	command := directory.Command{Enroll: &directory.Enroll{Enrollment: enrollment, Key: ref.Key}}
	outcome, err := c.directory.commit(ctx, command, func(_ *directory.State, outcome directory.Outcome) {
		if p := c.directory.presence.Load(); p != nil && outcome.New {
			p.enrolled(outcome.Machine, enrollment, c.from, time.Now())
		}
	})
	if err != nil {
		return api.SealedEnrollment{}, err
	}
	return sealer(api.Enrolled{
		Machine: outcome.Machine, Enrollment: enrollment, Owner: c.name, Incarnation: c.Vault.Incarnation(),
		Secret: api.Secret(c.Vault.MachineSecret(outcome.Machine, enrollment)),
	}), nil
}

func (c *caller) leave(ctx context.Context, ref api.MachineRef) (api.None, error) {
	_, err := c.directory.commit(ctx, directory.Command{Leave: &directory.Leave{Enrollment: ident.Enrollment(c.id), Key: ref.Key}}, nil)
	return api.None{}, err
}
