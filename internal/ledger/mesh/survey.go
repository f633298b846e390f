package mesh

import (
	"context"
	"encoding/json"
	"iter"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

// ReportPath is where a ledger serves its Report.
const ReportPath = "/v1/node/report"

// ForgetPath is where a ledger takes the address of a placer that it should stop expecting.
const ForgetPath = "/v1/node/forget-placer"

const surveyTimeout, watchEvery = 1500 * time.Millisecond, 250 * time.Millisecond

// A Report is what one ledger knows without asking any other.
type Report struct {
	Layout layout.Layout     `json:"layout"`
	Health layout.NodeHealth `json:"health"`
}

// Survey asks every ledger for its report, and learns the newest layout and the leaders from them.
func (m *Mesh) Survey(ctx context.Context) layout.Health {
	for {
		health := layout.Health{Layout: m.Layout()}
		health.Nodes = make([]layout.NodeHealth, len(health.Layout.Nodes))
		var wg sync.WaitGroup
		for i, node := range health.Layout.Nodes {
			wg.Go(func() { health.Nodes[i] = m.Ask(ctx, node) })
		}
		wg.Wait()
		for _, group := range health.Layout.Groups {
			if leader, led := health.Layout.Node(health.Leader(group.ID)); led {
				m.NoteLeader(group.ID, leader.Addr)
			}
		}
		if now := m.Layout(); now.Version == health.Layout.Version && slices.Equal(now.Nodes, health.Layout.Nodes) || ctx.Err() != nil {
			m.mu.Lock()
			m.surveyed, m.surveyedAt = health, time.Now()
			m.mu.Unlock()
			return health
		}
	}
}

// Watch surveys again and again, for as long as patience lasts. A ledger that stalls looks dead to any one survey,
// so each Health has every ledger's latest answer. It is for a decision that rests on who is gone.
func (m *Mesh) Watch(ctx context.Context, patience time.Duration) iter.Seq[layout.Health] {
	return func(yield func(layout.Health) bool) {
		var heard []layout.NodeHealth
		for began := time.Now(); ; {
			health := m.Survey(ctx)
			health.Nodes = slices.Clone(health.Nodes)
			for i, node := range health.Nodes {
				before := slices.IndexFunc(heard, func(n layout.NodeHealth) bool { return n.Node == node.Node && n.Error == "" })
				if node.Error != "" && before >= 0 {
					health.Nodes[i] = heard[before]
				}
			}
			if heard = health.Nodes; !yield(health) || time.Since(began) >= patience || !sleep.For(ctx, watchEvery) {
				return
			}
		}
	}
}

// Ask gets one ledger's report, and learns its layout.
func (m *Mesh) Ask(ctx context.Context, node layout.Node) layout.NodeHealth {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var report Report
	body, err := m.PostTo(ctx, node.Addr, ReportPath, nil)
	if err == nil {
		err = json.Unmarshal(body, &report)
	}
	switch {
	case err != nil:
		return layout.NodeHealth{Node: node, Error: err.Error()}
	case report.Health.ID != node.ID || report.Health.Generation < node.Generation:
		return layout.NodeHealth{Node: node, Error: "another ledger's config is running at " + node.Addr}
	}
	m.Learn(report.Layout)
	report.Health.Node = node
	return report.Health
}
