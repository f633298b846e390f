package control

import (
	"context"
	"math"

	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A large job's list is hundreds of megabytes, which cross a ledger's link three times: in, to the store, and to the keeper of a copy.
// So a later part is stored by whichever ledger it reaches, and the directory's leader only says whether and where.
// The first part, which stands for the whole, is the leader's alone, as is one that is added to a list that is whole.

// A partRequest is a call to store a later part, without its bytes.
type partRequest struct {
	Token  api.Secret
	Job    ident.Job
	Number uint32
	Bytes  int
}

// partRPC returns the part's key in the store, or nothing if the leader must have the part.
var partRPC = rpc.Path[partRequest, string]("/v1/control/list-part")

// partToStoreHere is false at the leader, which answers all calls itself, and at a ledger that may have handed over its copies.
func (s *Server) partToStoreHere(call api.Call) (part api.ListPart, here bool) {
	if call.Method != api.PutList.Name || call.Decode(&part) != nil || part.Number == 0 {
		return part, false
	}
	_, notLeading := s.hosted.Leading()
	self, member := s.Mesh.Layout().Node(s.Node)
	return part, notLeading != nil && member && !self.Leaving
}

func (s *Server) storePartHere(ctx context.Context, token api.Secret, part api.ListPart) (answered bool, _ error) {
	key, err := partRPC.Call(ctx, s.Mesh, layout.Directory, partRequest{token, part.Job, part.Number, len(part.Sealed)})
	if err != nil || key == "" {
		return err != nil, err
	}
	return true, s.storePart(ctx, key, part.Sealed)
}

func (s *Server) servePartRequest(ctx context.Context, request partRequest) (key string, _ error) {
	d, err := s.hosted.Leading()
	if err != nil {
		return "", err
	}
	h, c := s.handlers[api.PutList.Name], &caller{Server: s, directory: d, seen: math.MaxUint64}
	ctx, cancel := context.WithTimeout(dirlog.OnBehalfOf(ctx, request.Token.Hash()), h.within)
	defer cancel()
	if err := c.authenticate(ctx, api.Call{Method: api.PutList.Name, Token: request.Token}, h); err != nil {
		return "", err
	}
	key, added, err := c.admitPart(ctx, request.Job, request.Number, request.Bytes)
	if added || err != nil {
		return "", err
	}
	c.Room.AddToLists(c.id, int64(request.Bytes))
	return key, nil
}
