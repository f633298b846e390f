package control

import (
	"context"
	"math"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

var reissueRPC = rpc.Path[api.ReissueRequest, api.ReissueReply]("/v1/control/reissue")

// Reissue replaces a token on the authority of a ledger's config, which is all that a sole operator who lost theirs has.
func Reissue(ctx context.Context, ledgers *mesh.Mesh, cluster api.Identity, role api.Role, name string) (_ api.Token, reply api.ReissueReply, _ error) {
	token, err := api.Token{Role: role, Cluster: cluster}.Reissued(name, func(_ api.Token, request api.ReissueRequest) (err error) {
		reply, err = reissueRPC.Call(ctx, ledgers, layout.Directory, request)
		if err != nil && api.CodeOf(err) == "" {
			return api.Errorf(api.Unavailable, "%v", err)
		}
		return err
	})
	return token, reply, err
}

func (s *Server) serveReissue(ctx context.Context, request api.ReissueRequest) (api.ReissueReply, error) {
	d, err := s.hosted.Leading()
	if err != nil {
		return api.ReissueReply{}, err
	}
	var closed, rotating bool
	if err := d.Barrier(ctx, func(state *directory.State) { closed, rotating = state.Closed(), s.awaitsRotation(state) }); err != nil {
		return api.ReissueReply{}, err
	} else if closed {
		return api.ReissueReply{}, d.ErrClosed()
	} else if rotating {
		return api.ReissueReply{}, errRotating
	}
	return (&caller{Server: s, directory: d, name: "a ledger's config", seen: math.MaxUint64}).reissue(ctx, request)
}

func (c *caller) reissue(ctx context.Context, request api.ReissueRequest) (api.ReissueReply, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin-time.Second)
	defer cancel()
	role, err := roleOf(request.Role)
	if err == nil {
		err = directory.CheckName(request.Name)
	}
	if err != nil {
		return api.ReissueReply{}, err
	}
	command := directory.Reissue{By: c.id, Seen: c.seen, Role: role, Name: request.Name, Hash: request.Hash, Unused: true}
	outcome, err := c.directory.Commit(ctx, directory.Command{Reissue: &command}, nil)
	if err != nil {
		return api.ReissueReply{}, err
	}
	c.Logger.Info("token reissued", "by", c.name, "role", role, "name", request.Name)
	saved, err := c.directory.AwaitSaved(ctx, outcome.Version)
	if !saved && err == nil {
		err = c.directory.ErrUnsaved()
	} else if err == nil {
		if err = awaitFenced(ctx, c.directory, role, request.Name, outcome.Version); err != nil && !lead.Deposed(err) {
			err = api.Errorf(api.Unavailable, "the token is replaced, but a call that had begun with the old one may still change a job: %v", err)
		}
	}
	if err == nil {
		err = c.enforce(ctx, role)
	}
	return api.ReissueReply{Keyless: err == nil && role == directory.Customer && c.isKeyless(ctx, request.Name)}, err
}

// isKeyless reports whether checkPass would let a customer's reissued token through to some job's transcript.
// A key that cannot be read counts as none.
func (c *caller) isKeyless(ctx context.Context, name string) bool {
	customer := &caller{Server: c.Server, directory: c.directory, role: directory.Customer}
	hasJobs := false
	c.directory.Inspect(func(state *directory.State) {
		ids, err := state.Find(directory.Customer, []string{name}, math.MaxUint64)
		if err != nil {
			return
		}
		customer.id = ids[0]
		for j := range state.AllJobs() {
			hasJobs = hasJobs || j.Customer == customer.id && hasRecord(j)
		}
	})
	if !hasJobs {
		return false
	}
	key, _, _ := customer.listKey(ctx)
	return key == ident.Hash{}
}

// awaitFenced waits until no shard can take a step under a token that ended at a version. Only those with a job
// that its account may change need to know, so a shard that is down keeps no other account from a new token.
func awaitFenced(ctx context.Context, d *dirlog.Log, role directory.Role, name string, version uint64) error {
	shards := map[ident.Shard]bool{}
	d.Inspect(func(state *directory.State) {
		ids, err := state.Find(role, []string{name}, math.MaxUint64)
		for j := range state.LiveJobs() {
			if err == nil && (&caller{role: role, id: ids[0], seen: math.MaxUint64}).sees(j) {
				shards[j.Shard] = true
			}
		}
	})
	for id := range shards {
		if err := d.AwaitShard(ctx, id, version); err != nil {
			return err
		}
	}
	return nil
}
