package control

import (
	"context"
	"maps"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/ledger/rpc"
)

// An answer to a query that is no page has its lists of groups in the attachment, where each takes a byte or two.

var queryRPC = rpc.Path[query, finding]("/v1/control/query")

func (q *query) asksForPage() bool { return q.Results != nil || q.Settled != nil || q.Records != nil }

func (s *Server) servePackedQuery(ctx context.Context, q query) (finding, error) {
	found, err := s.serveQuery(ctx, q)
	if err == nil && !q.asksForPage() {
		found.pack()
	}
	return found, err
}

// sendQuery has a shard's leader answer a query.
func (s *Server) sendQuery(ctx context.Context, q query) (finding, error) {
	found, err := queryRPC.Call(ctx, s.Mesh, q.Shard, q)
	if err == nil && !q.asksForPage() {
		err = found.unpack()
	}
	return found, err
}

func (f *finding) pack() {
	f.Attached = f.Status.PackFindings(nil)
	for _, e := range slices.Sorted(maps.Keys(f.Grants)) {
		slices.Sort(f.Grants[e])
		f.Attached, f.Grants[e] = codec.AppendSteps(f.Attached, f.Grants[e]), nil
	}
}

func (f *finding) unpack() error {
	r := codec.NewReader(f.Attached)
	f.Attached = nil
	f.Status.UnpackFindings(&r)
	for _, e := range slices.Sorted(maps.Keys(f.Grants)) {
		f.Grants[e] = codec.Steps[uint32](&r, nil)
	}
	return r.Done()
}
