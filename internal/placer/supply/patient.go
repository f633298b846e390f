package supply

import (
	"context"
	"net/http"
	"time"

	"capline/internal/base/headway"
	"capline/internal/proto/pack"
)

const (
	// patientChunk must move within each uploadPatience, so that a stranger cannot keep its room by letting bytes drip.
	patientChunk = 128 << 10
	// A socket that has taken megabytes at once takes no more until many have left, which can take writePatience.
	writePatience = 5 * time.Minute
	// headwayEvery is well within the time after which a sender takes silence for a dead placer.
	headwayEvery = time.Second
)

// A Patient reads a request and writes its reply. It bears with a slow link, but not with one that has stopped.
// Setting a deadline fails only on a connection that is gone, which the read or write then reports.
// Each looks at the request's context after that, since whoever ends the request may have set a deadline too.
type Patient struct {
	w       http.ResponseWriter
	request *http.Request
	control *http.ResponseController
	// left is what the body has yet to deliver, and due what it must before its deadline moves.
	left, due int64
	// told is when the sender last heard of headway.
	told time.Time
}

// NewPatient returns the Patient of a request that states its length.
func NewPatient(w http.ResponseWriter, r *http.Request) *Patient {
	return &Patient{w: w, request: r, control: http.NewResponseController(w), left: r.ContentLength, told: time.Now()}
}

func (p *Patient) Read(into []byte) (int, error) {
	if p.due <= 0 {
		p.due = patientChunk
		_ = p.control.SetReadDeadline(time.Now().Add(uploadPatience))
	}
	if err := p.request.Context().Err(); err != nil {
		return 0, err
	}
	n, err := p.request.Body.Read(into)
	if n > 0 && time.Since(p.told) >= headwayEvery {
		p.tell()
	}
	p.due -= int64(n)
	p.left -= int64(n)
	if p.left == 0 {
		_ = p.control.SetReadDeadline(time.Time{})
		p.allowWrite()
	}
	return n, err
}

func (p *Patient) Write(reply []byte) (int, error) {
	p.allowWrite()
	if err := p.request.Context().Err(); err != nil {
		return 0, err
	}
	return p.w.Write(reply)
}

func (p *Patient) allowWrite() { _ = p.control.SetWriteDeadline(time.Now().Add(writePatience)) }

// tell sends word of headway to a sender that asked for it.
func (p *Patient) tell() {
	p.told = time.Now()
	p.allowWrite()
	if p.request.Header.Get(pack.HeadwayHeader) != "" {
		p.w.WriteHeader(http.StatusProcessing)
	}
}

// atStore returns the context for a request's work at the store, whose headway the sender hears of.
// Nothing may be written to the sender until done has returned.
func (p *Patient) atStore() (_ context.Context, done func()) {
	ctx, stopTelling := headway.Report(p.request.Context(), headwayEvery, p.tell)
	ctx, cancel := headway.Within(ctx, storeTimeout)
	return ctx, func() {
		cancel()
		stopTelling()
	}
}
