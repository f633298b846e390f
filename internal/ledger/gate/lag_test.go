package gate

import (
	"testing"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

func TestAPlacerThatTellsOfNoDelayShowsOneByItsEcho(t *testing.T) {
	r := newRig(t)
	lagAfter := func(echo uint64) time.Duration {
		r.out.Send((&wire.Ping{Pulse: echo}).Append(nil))
		r.send(r.forward(1, exchange.Request{})) // Its verdict shows that the ping has been read.
		r.gate.pulse()
		return r.gate.placersLag()
	}
	for pulse := range uint64(20) {
		if lag := lagAfter(pulse); lag != 0 {
			t.Fatalf("a prompt placer lags by %v", lag)
		}
	}
	if lag := lagAfter(11); lag != 2*time.Second {
		t.Errorf("a placer that is ten pulses behind lags by %v", lag)
	}
	for _, never := range []uint64{1 << 62, 1<<64 - 1} {
		if lag := lagAfter(never); lag != 0 {
			t.Errorf("the echo of pulse %d lags by %v", never, lag)
		}
	}
}
