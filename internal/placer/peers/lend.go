package peers

import (
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"capline/internal/codec"
	"capline/internal/exchange"
	"capline/internal/placer/supply"
)

// Root is where a placer mounts the Handler.
const Root = "/v1/peer/"

const (
	checkPath = Root + "check"
	// lendPath takes a job and a list of groups, and answers as supply.Lend does.
	lendPath = Root + "lend"

	maxLoan = 64 + exchange.MaxHand*binary.MaxVarintLen32
	maxLent = supply.MaxAttached + exchange.MaxHand*binary.MaxVarintLen32
)

var answers = sync.Pool{New: func() any { return new([]byte) }}

// Handler serves a placer's cache to the others. The caller must admit only placers.
func Handler(own *supply.Supply) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+checkPath, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST "+lendPath, func(w http.ResponseWriter, r *http.Request) {
		job, groups, err := readLoan(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		answer := answers.Get().(*[]byte)
		defer answers.Put(answer)
		*answer = own.Lend(r.Context(), (*answer)[:0], job, groups)
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(len(*answer)))
		_, _ = w.Write(*answer) // the borrower sees a broken answer
	})
	return mux
}

func appendLoan(dst []byte, job supply.Job, groups []uint32) []byte {
	return codec.AppendList(append(append(dst, job.ID[:]...), job.Manifest[:]...), groups)
}

func readLoan(request *http.Request) (job supply.Job, groups []uint32, err error) {
	body, err := appendBody(nil, request.Body, request.ContentLength, maxLoan)
	if err != nil {
		return job, nil, err
	}
	r := codec.NewReader(body)
	r.Fill(job.ID[:])
	r.Fill(job.Manifest[:])
	groups = codec.List(&r, groups, exchange.MaxHand)
	return job, groups, r.Done()
}

func appendBody(dst []byte, body io.Reader, length, limit int64) ([]byte, error) {
	if length < 0 || length > limit {
		return dst, codec.ErrMalformed
	}
	full := slices.Grow(dst, int(length))[:len(dst)+int(length)]
	if _, err := io.ReadFull(body, full[len(dst):]); err != nil {
		return dst, err
	}
	return full, nil
}
