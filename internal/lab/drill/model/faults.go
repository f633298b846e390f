package model

import (
	"encoding/binary"
	"time"

	"capline/internal/proto/exchange"
)

// suffers draws one of a machine's faults.
func (m *machine) suffers(chance float64) bool {
	return m.world.Faults && chance > 0 && m.world.random.Float64() < chance
}

// lie returns a wrong result, which is the same for all of a class that colludes.
func (m *machine) lie() []byte {
	if m.class().Collude {
		return binary.BigEndian.AppendUint32(nil, uint32(m.Class))
	}
	return binary.BigEndian.AppendUint64(nil, m.world.random.Uint64())
}

// roundTrip has a step for the entry to be planned, and one for it to apply.
func (m *machine) roundTrip() time.Duration {
	if m.world.Faults {
		return 2*step + m.Link.RTT
	}
	return 2 * step
}

// download puts a task that was just dealt on the machine's link. It bears the whole round trip, for the request and the reply.
func (m *machine) download(t *task) {
	t.came = m.world.now
	if !m.world.Faults {
		m.take(t)
		return
	}
	t.came += m.Link.RTT
	if last := len(m.arriving) - 1; last >= 0 {
		t.came = max(t.came, m.arriving[last].came)
	}
	if m.Link.DownMbit > 0 && !t.id.IsCombine() {
		t.came += time.Duration(float64(8*t.bytes/compression) / m.Link.DownMbit * float64(time.Microsecond))
	}
	m.arriving = append(m.arriving, t)
}

// unload takes the tasks that have come off the link, or fails or abandons them. It returns when the next comes.
func (m *machine) unload() time.Duration {
	for ; len(m.arriving) > 0; m.arriving = m.arriving[1:] {
		switch t := m.arriving[0]; {
		case t.came > m.world.now:
			return t.came
		case m.suffers(m.class().Fail):
			m.file(exchange.Report{Job: t.job.id, Task: t.id, Failure: exchange.Crashed}, true)
		case !m.suffers(m.class().Abandon):
			m.take(t)
		}
	}
	return never
}
