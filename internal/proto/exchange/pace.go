package exchange

import (
	"encoding/binary"

	"capline/internal/base/codec"
)

// EvenPace is the Pace.Time of a machine that takes the mean time of whatever job it is on.
const EvenPace = 1 << 16

// A Pace is how quick a machine is. Shards work it out, and the machine carries it from each reply to its next request,
// so that every shard and every new leader knows what the others have seen. The zero value is unknown.
type Pace struct {
	// Time is the mean, over about its last Tasks, of its time for a task over that of the task's job.
	Time  uint32
	Tasks uint8
}

// append has a fixed width, since a task's time may depend on its result.
func (p Pace) append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, p.Time), p.Tasks)
}

func readPace(r *codec.Reader) Pace {
	var b [5]byte
	r.Fill(b[:])
	return Pace{binary.BigEndian.Uint32(b[:]), b[4]}
}
