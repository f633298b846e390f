package exchange

import (
	"encoding/binary"
	"math"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

const (
	// ProgressAfter spares short tasks' letters any word of progress.
	ProgressAfter = time.Second
	// LeastRate is the bytes a second under which a transfer does not count as moving.
	LeastRate = 1 << 10
	// AllDone is the Progress.Done of a task whose documents are all finished, as of one whose result waits for a later letter.
	AllDone = math.MaxUint16

	// ProgressBytes is fixed, since placers see a request's length. They learn how many tasks are listed, which they dealt themselves.
	ProgressBytes = 16 + 4 + 2 + 4 + 4
)

// Progress is how far an attempt has got, by the machine's word.
type Progress struct {
	Name
	// Done is the share of the group's bytes that are in finished documents, of AllDone.
	Done uint16
	// WorkedMillis is the time that cores have spent on the task, saved work included. It is zero until the task starts.
	WorkedMillis uint32
	// LeftMillis is how long the machine expects its result to take from now, or zero if it cannot tell.
	LeftMillis uint32
}

// Millis rounds a time up to what a Progress can hold.
func Millis(d time.Duration) uint32 {
	return uint32(min(max(d+time.Millisecond-1, 0)/time.Millisecond, math.MaxUint32))
}

func appendProgress(dst []byte, list []Progress) []byte {
	dst = codec.AppendLen(dst, len(list))
	for _, p := range list {
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(append(dst, p.Job[:]...), uint32(p.Task)), p.Done)
		dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, p.WorkedMillis), p.LeftMillis)
	}
	return dst
}

func readProgress(r *codec.Reader, list []Progress) []Progress {
	for range r.Len(MaxHeld) {
		var b [ProgressBytes]byte
		r.Fill(b[:])
		name := Name{ident.Job(b[:16]), ident.Task(binary.BigEndian.Uint32(b[16:]))}
		list = append(list, Progress{name, binary.BigEndian.Uint16(b[20:]), binary.BigEndian.Uint32(b[22:]), binary.BigEndian.Uint32(b[26:])})
	}
	return list
}
