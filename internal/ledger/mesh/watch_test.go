package mesh_test

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/ledger/mesh"
	"capline/internal/proto/layout"
)

func TestAWatchKeepsTheAnswerOfALedgerThatMissesLaterSurveys(t *testing.T) {
	var answering atomic.Int32
	m, _ := start(t, func(_ context.Context, node int, _ []string) ([]byte, error) {
		if node != int(answering.Load()) {
			return nil, errors.New("stalled")
		}
		return json.Marshal(mesh.Report{Health: layout.NodeHealth{Node: layout.Node{ID: layout.NodeID(node + 1)}}})
	})
	for health := range m.Watch(t.Context(), time.Hour) {
		switch answered := func(node int) bool { return health.Nodes[node].Error == "" }; {
		case answered(2):
			t.Fatal("a ledger that never answered counts as alive")
		case answered(1) && answered(0):
			return
		case answered(1):
			t.Fatal("the first ledger's answer was forgotten")
		case answered(0):
			answering.Store(1)
		}
	}
}
