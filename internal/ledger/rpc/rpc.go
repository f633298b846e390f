// Package rpc makes typed calls from one ledger to another over the mesh, and has the deadlines that calls share.
package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"capline/internal/base/codec"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A Path is a typed call from one ledger to a group's leader. Its value is its path.
type Path[Q, R any] string

// A message is a request or a reply. It travels as JSON, and then its attachment if it has one.
type message[T any] struct {
	Value   T          `json:"value"`
	Refusal *api.Error `json:"refusal,omitempty"`
}

// An Attachment is embedded in values with megabytes that JSON would only slow down.
type Attachment struct {
	Attached []byte `json:"-"`
}

func (a *Attachment) attached() *[]byte { return &a.Attached }

func (m *message[T]) attached() *[]byte {
	if value, ok := any(&m.Value).(interface{ attached() *[]byte }); ok {
		return value.attached()
	}
	return new([]byte)
}

func (m *message[T]) encode() ([]byte, error) {
	text, err := json.Marshal(m)
	data := codec.AppendBytes(nil, text)
	if size := len(data) + len(*m.attached()); size > mesh.MaxMessage {
		return nil, api.Errorf(api.TooLarge, "a message between ledgers has %d bytes, and the limit is %d: tell the operator", size, mesh.MaxMessage)
	}
	return append(data, *m.attached()...), err
}

func (m *message[T]) decode(data []byte) error {
	r := codec.NewReader(data)
	err := json.Unmarshal(r.Bytes(len(data)), m)
	*m.attached() = r.Rest()
	return err
}

// Call makes the call to a group's leader, wherever that is.
func (path Path[Q, R]) Call(ctx context.Context, m *mesh.Mesh, group ident.Shard, request Q) (R, error) {
	return path.exchange(request, func(body []byte) ([]byte, error) { return m.Post(ctx, group, string(path), body) })
}

// CallAt makes the call once, to one ledger.
func (path Path[Q, R]) CallAt(ctx context.Context, m *mesh.Mesh, addr string, request Q) (R, error) {
	return path.exchange(request, func(body []byte) ([]byte, error) { return m.PostTo(ctx, addr, string(path), body) })
}

func (Path[Q, R]) exchange(request Q, post func([]byte) ([]byte, error)) (R, error) {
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

// Mount serves the call. A refusal reaches the caller with its code.
func (path Path[Q, R]) Mount(mux *http.ServeMux, serve func(context.Context, Q) (R, error)) {
	mux.Handle("POST "+string(path), mesh.Handle(func(ctx context.Context, body []byte) ([]byte, error) {
		var request message[Q]
		if err := request.decode(body); err != nil {
			return nil, err
		}
		value, err := serve(ctx, request.Value)
		reply := message[R]{Value: value}
		if err != nil && !errors.As(Coded(err), &reply.Refusal) {
			return nil, err
		}
		body, err = reply.encode()
		if refusal, is := errors.AsType[*api.Error](err); is {
			return (&message[R]{Refusal: refusal}).encode()
		}
		return body, err
	}))
}

// Coded gives the directory's refusals their public codes, and returns other errors as they are.
func Coded(err error) error {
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
