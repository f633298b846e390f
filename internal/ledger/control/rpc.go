package control

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"net/http"

	"capline/internal/api"
	"capline/internal/core/directory"
	"capline/internal/ident"
	"capline/internal/ledger/mesh"
	"capline/internal/replica"
)

// An rpc is a typed call from one ledger to a group's leader. Its value is its path.
type rpc[Q, R any] string

type rpcReply[R any] struct {
	Value   R
	Refusal *api.Error
}

func (path rpc[Q, R]) call(ctx context.Context, m *mesh.Mesh, group ident.Shard, request Q) (R, error) {
	var reply rpcReply[R]
	body, err := encode(request)
	if err == nil {
		body, err = m.Post(ctx, group, string(path), body)
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(body)).Decode(&reply)
	}
	if err == nil && reply.Refusal != nil {
		err = reply.Refusal
	}
	return reply.Value, err
}

func (path rpc[Q, R]) mount(mux *http.ServeMux, serve func(context.Context, Q) (R, error)) {
	mux.Handle("POST "+string(path), mesh.Handle(func(ctx context.Context, body []byte) ([]byte, error) {
		var request Q
		if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&request); err != nil {
			return nil, err
		}
		value, err := serve(ctx, request)
		reply := rpcReply[R]{Value: value}
		if err != nil && !errors.As(coded(err), &reply.Refusal) {
			return nil, err
		}
		return encode(reply)
	}))
}

func encode(v any) ([]byte, error) {
	var buf bytes.Buffer
	err := gob.NewEncoder(&buf).Encode(v)
	return buf.Bytes(), err
}

// coded gives the directory's refusals their public codes, and returns other errors as they are.
func coded(err error) error {
	var code api.Code
	switch {
	case errors.Is(err, directory.ErrInvalid):
		code = api.Invalid
	case errors.Is(err, directory.ErrNotFound):
		code = api.NotFound
	case errors.Is(err, directory.ErrConflict):
		code = api.Conflict
	case errors.Is(err, directory.ErrBarred):
		code = api.Barred
	default:
		return err
	}
	return &api.Error{Code: code, Message: err.Error()}
}

// deposed reports whether an error means that another node should take the call.
func deposed(err error) bool {
	_, moved := errors.AsType[*replica.NotLeaderError](err)
	return moved || errors.Is(err, ErrNotLeading) || errors.Is(err, replica.ErrOutcomeUnknown)
}
