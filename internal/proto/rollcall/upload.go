package rollcall

import (
	"fmt"
	"net/netip"
	"net/url"
	"strconv"
	"time"
)

const (
	// failureStands is how long a failed upload is told of, if no other follows it.
	failureStands = 15 * time.Minute
	longestCause  = 400
)

// An Upload is the outcome of a placer's last write of a customer's blob. Only placers write those, and with
// credentials of their own, so no ledger could tell that the store has stopped taking them.
type Upload struct {
	At time.Time
	// Failure is empty if the blob was stored.
	Failure string
}

// query gives an age in place of the time, so that no two clocks are compared.
func (u *Upload) query() url.Values {
	if u == nil {
		return nil
	}
	return url.Values{"upload-age": {time.Since(u.At).String()}, "upload-failure": {fmt.Sprintf("%.*s", longestCause, u.Failure)}}
}

// noteUpload keeps the newest outcome of any placer.
func (a *Attendance) noteUpload(placer netip.AddrPort, query url.Values) {
	age, err := time.ParseDuration(query.Get("upload-age"))
	if at := time.Now().Add(-age); err == nil && age >= 0 && at.After(a.upload.At) {
		a.upload, a.uploader = Upload{at, fmt.Sprintf("%.*s", longestCause, query.Get("upload-failure"))}, placer
	}
}

// NoteStoreMended tells that the store had been refusing the ledger's own large writes, and takes them again.
// The uploads that failed until now had that cause, for all that anybody can tell.
func (a *Attendance) NoteStoreMended() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mendedAt = time.Now()
}

// UploadProblem says why the last upload through any placer failed, if it did so lately.
func (a *Attendance) UploadProblem() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	age := time.Since(a.upload.At)
	if a.upload.Failure == "" || age >= failureStands || a.upload.At.Before(a.mendedAt) {
		return ""
	}
	// A placer is not trusted to write to the operator's terminal.
	return fmt.Sprintf("%v ago placer %s was told %s", age.Round(time.Second), a.uploader, strconv.Quote(a.upload.Failure))
}
