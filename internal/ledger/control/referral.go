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

// A page of results or of a transcript need not pass through the directory's leader. The ledger that has the call asks the leader
// only whether to answer it and where the job is, and fetches the bytes itself. If anything is out of the ordinary, it passes the call on after all.

// A pageRead is such a call in two halves, of which the first runs at the leader.
type pageRead struct {
	refer func(*caller, context.Context, api.Call) (query, error)
	fetch func(*Server, context.Context, api.Call, query) (reply any, found bool)
}

var pageReads = map[string]pageRead{
	api.Results.Name:  fromShard((*caller).resultsQuery, resultsPage),
	api.Settled.Name:  fromShard((*caller).settledQuery, settledPage),
	api.Records.Name:  fromShard((*caller).recordsQuery, recordsPage),
	api.Segments.Name: {(*caller).referSegments, (*Server).fetchSegments},
}

// askForPage is the two halves at the leader, for a call that came there.
func askForPage[Q, R any](ctx context.Context, c *caller, request Q, plan func(*caller, context.Context, Q) (query, error), page func(finding) (R, error)) (none R, _ error) {
	q, err := plan(c, ctx, request)
	if err != nil {
		return none, err
	}
	_, found, err := c.ask(ctx, q.Job, q)
	if err != nil {
		return none, err
	}
	return page(found)
}

func fromShard[Q, R any](plan func(*caller, context.Context, Q) (query, error), page func(finding) (R, error)) pageRead {
	refer := func(c *caller, ctx context.Context, call api.Call) (q query, err error) {
		var request Q
		if err = call.Decode(&request); err == nil {
			q, err = plan(c, ctx, request)
		}
		if err != nil {
			return q, err
		}
		bound, err := c.aim(q.Job, &q)
		if err != nil || !hasRecord(&bound) {
			return query{}, err
		}
		return q, c.awaitAimed(ctx, &bound, &q)
	}
	return pageRead{refer, func(s *Server, ctx context.Context, _ api.Call, q query) (any, bool) {
		found, err := s.sendQuery(ctx, q)
		if err != nil || found.Missing {
			return nil, false
		}
		reply, err := page(found)
		return reply, err == nil
	}}
}

func (c *caller) referSegments(_ context.Context, call api.Call) (query, error) {
	var request api.SegmentsRequest
	if err := call.Decode(&request); err != nil {
		return query{}, err
	}
	_, err := c.findKept(request.Job)
	return query{Job: request.Job}, err
}

func (s *Server) fetchSegments(ctx context.Context, call api.Call, _ query) (any, bool) {
	var request api.SegmentsRequest
	if call.Decode(&request) != nil || checkExtents(request.Extents) != nil {
		return nil, false
	}
	read, err := s.readExtents(ctx, request)
	return read, err == nil
}

// A pageRequest asks for a referral or, with no Body, only whether the token still works.
type pageRequest struct {
	Token    api.Secret
	Method   string
	Body     []byte `json:",omitempty"`
	Unproven bool   `json:",omitempty"`
}

// referRPC answers with a query that names no job if the leader must answer the call itself.
var referRPC = rpc.Path[pageRequest, query]("/v1/control/refer")

func (s *Server) servePageRequest(ctx context.Context, request pageRequest) (query, error) {
	d, err := s.hosted.Leading()
	read, known := pageReads[request.Method]
	if err != nil || !known {
		return query{}, err
	}
	h, call := s.handlers[request.Method], api.Call{Method: request.Method, Token: request.Token, Body: request.Body}
	c := &caller{Server: s, directory: d, unproven: request.Unproven, seen: math.MaxUint64}
	ctx, cancel := context.WithTimeout(dirlog.OnBehalfOf(ctx, request.Token.Hash()), h.within)
	defer cancel()
	if err := c.authenticate(ctx, call, h); err != nil || request.Body == nil {
		return query{}, err
	}
	return read.refer(c, ctx, call)
}

// readPageHere reports whether it has the call's reply, or the leader's refusal. The leader itself answers every call in the usual way.
func (s *Server) readPageHere(ctx context.Context, call api.Call, f forwarded) (reply any, answered bool, _ error) {
	read, known := pageReads[call.Method]
	if _, notLeading := s.hosted.Leading(); !known || notLeading == nil || len(call.Body) == 0 {
		return nil, false, nil
	}
	request := pageRequest{call.Token, call.Method, call.Body, f.Unproven}
	q, err := referRPC.Call(ctx, s.Mesh, layout.Directory, request)
	if err != nil || q.Job == (ident.Job{}) {
		return nil, err != nil, err
	}
	if reply, answered = read.fetch(s, ctx, call, q); !answered {
		return nil, false, nil
	}
	request.Body = nil // The page may hold what came to be after its token had ended.
	if _, err = referRPC.Call(ctx, s.Mesh, layout.Directory, request); err != nil {
		return nil, true, err
	}
	return reply, true, nil
}
