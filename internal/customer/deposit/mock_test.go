package deposit

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"sync"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var envelope = api.EnvelopeKey([32]byte{1})

// A place is where a piece lies.
type place struct {
	job    ident.Job
	body   ident.Hash
	number uint32
}

// A cluster keeps deposits in memory. It asks for no proof, as a server that is in league with a leaked login would not.
type cluster struct {
	mu     sync.Mutex
	keys   []api.DepositKey
	wraps  map[ident.Job]map[ident.Hash][]byte
	pieces map[place][]byte
	calls  int
	// refused is a method that fails.
	refused string
}

func newCluster() *cluster {
	return &cluster{wraps: map[ident.Job]map[ident.Hash][]byte{}, pieces: map[place][]byte{}}
}

func (c *cluster) locked(work func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	work()
}

func (c *cluster) RoundTrip(r *http.Request) (*http.Response, error) {
	call, key, err := api.OpenCall(envelope, must.Get(io.ReadAll(r.Body)))
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(key.Seal(c.answer(call))))}, nil
}

func requestOf[Q any](call api.Call) (request Q) {
	if err := call.Decode(&request); err != nil {
		panic(err)
	}
	return request
}

func (c *cluster) answer(call api.Call) (any, error) {
	c.calls++
	switch call.Method {
	case c.refused:
		return nil, api.Errorf(api.Forbidden, "the test refuses it")
	case api.SetDepositKey.Name:
		if key := requestOf[api.DepositKey](call); int(key.Number) == len(c.keys)+1 {
			c.keys = append(c.keys, key)
		}
		fallthrough
	case api.GetDepositKey.Name:
		if len(c.keys) == 0 {
			return api.DepositKey{}, nil
		}
		return c.keys[len(c.keys)-1], nil
	case api.Status.Name:
		return api.JobStatus{}, nil
	case api.Jobs.Name:
		var list api.JobList
		for id := range c.wraps {
			list.Jobs = append(list.Jobs, api.JobStatus{ID: id})
		}
		return list, nil
	case api.GetDeposit.Name:
		id := requestOf[api.DepositRef](call).Job
		return api.Deposit{Entries: c.entries(id), Wraps: c.wraps[id]}, nil
	case api.WrapDeposit.Name:
		return c.wrap(requestOf[api.DepositWrap](call)), nil
	}
	piece := requestOf[api.DepositPiece](call)
	at := place{piece.Job, piece.Body, piece.Number}
	stored, isTaken := c.pieces[at]
	switch {
	case call.Method == api.PutDepositPiece.Name && !isTaken:
		c.pieces[at] = piece.Sealed
		return true, nil
	case call.Method == api.PutDepositPiece.Name:
		return false, nil
	case !isTaken:
		return nil, api.Errorf(api.Damaged, "the piece is lost")
	}
	return api.SegmentBytes{Bytes: stored}, nil
}

func (c *cluster) entries(id ident.Job) (count uint32) {
	for at := range c.pieces {
		if at.job == id && at.body == (ident.Hash{}) {
			count = max(count, at.number+1)
		}
	}
	return count
}

func (c *cluster) wrap(w api.DepositWrap) []byte {
	name := api.DepositKeyName(w.Proof)
	if c.wraps[w.Job] == nil {
		c.wraps[w.Job] = map[ident.Hash][]byte{}
	}
	wraps := c.wraps[w.Job]
	if wraps[name] == nil {
		wraps[name] = w.Sealed
	}
	if w.Alone && bytes.Equal(wraps[name], w.Sealed) {
		maps.DeleteFunc(wraps, func(other ident.Hash, _ []byte) bool { return other != name })
	}
	return wraps[name]
}
