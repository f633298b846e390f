package agent_test

import (
	"crypto/tls"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"

	"capline/internal/lab/edgetest"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

func TestAMachineSkipsWhatALaterReleaseAdds(t *testing.T) {
	frame := func(kind wire.Kind, parts ...[]byte) []byte {
		body := slices.Concat(parts...)
		return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(1+len(body))), []byte{byte(kind)}, body)
	}
	field, job, hashes := []byte{9, 2, 'h', 'i'}, make([]byte, 16), make([]byte, 64)
	later := slices.Concat(
		frame(191, []byte("news")),
		frame(wire.KindNeeds, []byte{1}, job, binary.AppendUvarint(nil, 1<<40), hashes, []byte{1, 0, 0}, field),
		frame(wire.KindMuster, []byte{1, 7}, field),
	)
	c := edgetest.Start(t)
	var answered atomic.Bool
	c.AddImpostor(func(conn *tls.Conn) {
		_, err := conn.Write(later)
		for frames := wire.NewReader(conn, 0, wire.MaxRequestFrame); err == nil; {
			var batch wire.Batch
			batch, err = frames.Next()
			for kind := range batch.All() {
				answered.CompareAndSwap(false, kind == wire.KindPresent)
			}
		}
	})
	c.AddMachine(1, agent.Config{})
	c.Await("the machine answers the last frame", answered.Load)
}
