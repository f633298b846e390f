package agent

import (
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

func TestAMachineThatLeavesOutMoreJobsThanABidNamesStillWantsOthers(t *testing.T) {
	a := &Agent{log: silent, config: Config{Cores: 2, Memory: 4 << 30, Loader: new(function.Loader)}}
	a.assemble()
	a.link, a.shunned = new(link), make([]ident.Job, 3*exchange.MaxShunned)
	if a.need(0).want == 0 {
		t.Error("it wants nothing")
	}
}
