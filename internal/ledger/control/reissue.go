package control

import (
	"context"
	"math"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

var reissueRPC = rpc[api.ReissueRequest, api.None]("/v1/control/reissue")

// Reissue replaces a token on the authority of a ledger's config, which is all that a sole operator who lost theirs has.
func Reissue(ctx context.Context, ledgers *mesh.Mesh, cluster api.Identity, role api.Role, name string) (api.Token, error) {
	return api.Token{Role: role, Cluster: cluster}.Reissued(name, func(_ api.Token, request api.ReissueRequest) error {
		_, err := reissueRPC.call(ctx, ledgers, layout.Directory, request)
		if err != nil && api.CodeOf(err) == "" {
			return api.Errorf(api.Unavailable, "%v", err)
		}
		return err
	})
}

func (s *Server) serveReissue(ctx context.Context, request api.ReissueRequest) (api.None, error) {
	d, err := s.leadingDirectory()
	if err != nil {
		return api.None{}, err
	}
	var closed bool
	if err := d.barrier(ctx, func(state *directory.State) { closed = state.Closed() }); err != nil {
		return api.None{}, err
	} else if closed {
		return api.None{}, d.errClosed()
	}
	return (&caller{Server: s, directory: d, name: "a ledger's config", seen: math.MaxUint64}).reissue(ctx, request)
}

func (c *caller) reissue(ctx context.Context, request api.ReissueRequest) (api.None, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin-time.Second)
	defer cancel()
	role, err := roleOf(request.Role)
	if err == nil {
		err = directory.CheckName(request.Name)
	}
	if err != nil {
		return api.None{}, err
	}
	command := directory.Reissue{By: c.id, Seen: c.seen, Role: role, Name: request.Name, Hash: request.Hash, Unused: true}
	outcome, err := c.directory.commit(ctx, directory.Command{Reissue: &command}, nil)
	if err != nil {
		return api.None{}, err
	}
	c.Logger.Info("token reissued", "by", c.name, "role", role, "name", request.Name)
	if err = c.directory.await(ctx, func(v *view) bool { return v.saved >= outcome.Version }); err != nil && !deposed(err) {
		err = c.directory.errUnsaved()
	} else if err == nil {
		if err = c.directory.awaitFenced(ctx, role, request.Name, outcome.Version); err != nil && !deposed(err) {
			err = api.Errorf(api.Unavailable, "the token is replaced, but a call that had begun with the old one may still change a job: %v", err)
		}
	}
	if err == nil {
		err = c.enforce(ctx, role)
	}
	return api.None{}, err
}
