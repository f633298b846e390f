package control

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"capline/internal/base/codec"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// An rpc is a typed call from one ledger to a group's leader. Its value is its path.
type rpc[Q, R any] string

// A message is a request or a reply. It travels as JSON, and then its attachment if it has one.
type message[T any] struct {
	Value   T          `json:"value"`
	Refusal *api.Error `json:"refusal,omitempty"`
}

// An attachment is embedded in values with megabytes that JSON would only slow down.
type attachment struct {
	Attached []byte `json:"-"`
}

func (a *attachment) attached() *[]byte { return &a.Attached }

func (m *message[T]) attached() *[]byte {
	if value, ok := any(&m.Value).(interface{ attached() *[]byte }); ok {
		return value.attached()
	}
	return new([]byte)
}

func (m *message[T]) encode() ([]byte, error) {
	text, err := json.Marshal(m)
	return append(codec.AppendBytes(nil, text), *m.attached()...), err
}

func (m *message[T]) decode(data []byte) error {
	r := codec.NewReader(data)
	err := json.Unmarshal(r.Bytes(len(data)), m)
	*m.attached() = r.Rest()
	return err
}

func (path rpc[Q, R]) call(ctx context.Context, m *mesh.Mesh, group ident.Shard, request Q) (R, error) {
	return path.exchange(request, func(body []byte) ([]byte, error) { return m.Post(ctx, group, string(path), body) })
}

// callAt makes the call once, to one ledger.
func (path rpc[Q, R]) callAt(ctx context.Context, m *mesh.Mesh, addr string, request Q) (R, error) {
	return path.exchange(request, func(body []byte) ([]byte, error) { return m.PostTo(ctx, addr, string(path), body) })
}

func (rpc[Q, R]) exchange(request Q, post func([]byte) ([]byte, error)) (R, error) {
	var reply message[R]
	body, err := (&message[Q]{Value: request}).encode()
	if err == nil {
		body, err = post(body)
	}
	if err == nil {
		err = reply.decode(body)
	}
	if err == nil && reply.Refusal != nil {
		err = reply.Refusal
	}
	return reply.Value, err
}

func (path rpc[Q, R]) mount(mux *http.ServeMux, serve func(context.Context, Q) (R, error)) {
	mux.Handle("POST "+string(path), mesh.Handle(func(ctx context.Context, body []byte) ([]byte, error) {
		var request message[Q]
		if err := request.decode(body); err != nil {
			return nil, err
		}
		value, err := serve(ctx, request.Value)
		reply := message[R]{Value: value}
		if err != nil && !errors.As(coded(err), &reply.Refusal) {
			return nil, err
		}
		return reply.encode()
	}))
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
	case errors.Is(err, directory.ErrRefused):
		code = api.Refused
	case errors.Is(err, directory.ErrBarred):
		code = api.Barred
	case errors.Is(err, directory.ErrNoToken):
		code = api.Unauthorized
	case errors.Is(err, directory.ErrOvertaken):
		code = api.Overtaken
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
