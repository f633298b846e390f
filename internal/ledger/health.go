package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"capline/internal/base/logqueue"
	"capline/internal/ledger/control"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

// health is what this node can say of itself without any other.
func (n *node) health() layout.NodeHealth {
	health := layout.NodeHealth{
		Node: layout.Node{ID: n.config.Node, Generation: n.config.Generation()}, BlobError: cmp.Or(n.blobs.problem(), n.control.RegisterProblem(), n.escrow.Problem(), n.writes.problem(), n.line.problem()),
		Placers: n.gate.Placers(), Attendance: n.attendance.Present(), Reach: n.attendance.Reach(), UploadError: n.attendance.UploadProblem(), Clock: n.clock.Problem(),
		Protocol: replica.Protocol, Outdated: n.control.Presence.Outdated(), Troubles: n.troubles(), Unreadable: n.control.Archives.Unreadable(),
	}
	health.RolledBack, health.Witness = n.control.RolledBack(), n.witness.Health()
	health.PlacerStores, health.ZoneOfPlacer = n.attendance.StoreProblems(), n.attendance.ZonesByAddress()
	health.Copies, health.Stalled = n.escrow.Shortfall(), n.host.Stalled()
	health.LogLinesLost, health.Unvisited = logqueue.Lost(), n.attendance.Unvisited()
	health.PlacerZones, health.SignedOff, health.Replaced = n.attendance.Zones(), n.attendance.SignedOff(), n.attendance.Replaced()
	if wait := n.host.DiskHung(); wait > 0 {
		health.Disk = fmt.Sprintf("it has not confirmed a write for %.0f s", wait.Seconds())
	}
	if err := n.host.DiskRefusal(); err != nil {
		health.Troubles = append(health.Troubles, fmt.Sprintf("ledger %d has a disk that refuses writes, and stops once its log needs one: %v", n.config.Node, err))
	}
	if s := n.host.Slowness(); s.Span > 0 {
		health.Slow = fmt.Sprintf("it has waited for its processor or disk for %.1f s of the last %.0f", s.Lost.Seconds(), s.Span.Seconds())
	}
	for _, h := range n.replicas() {
		status := n.witness.Explain(h.Status())
		r := layout.Replica{
			Group: h.id, Role: string(status.Role), Leading: status.Role == replica.Leader, Cleared: status.Cleared, HoldsMark: status.HoldsMark, MarkIndex: status.MarkIndex,
			Witness: status.Witness, Waiting: status.Waiting, Halt: layout.Halt(status.Halt), Term: status.Term, Applied: status.AppliedIndex, DiskBytes: status.LogBytes + status.SnapshotBytes,
		}
		r.Unstored, r.Unchecked = cmp.Or(status.Chain.Hole, status.Chain.Overdue), r.Leading && !status.Chain.Checked
		for _, member := range status.Members {
			if member.Lags && !member.Learner {
				r.Lagging = append(r.Lagging, layout.NodeID(member.Node))
			}
			if member.Learner {
				r.Learners = append(r.Learners, layout.NodeID(member.Node))
			} else {
				r.Voters = append(r.Voters, layout.NodeID(member.Node))
			}
		}
		health.Replicas = append(health.Replicas, r)
	}
	return health
}

// ready is nil once the blob store and the disk work, copies are in place, the directory is open, and every replica that this node should hold is cleared and has a leader.
// In a rolling restart, that is when the next node may go down.
func (n *node) ready() error {
	var problems []error
	if problem := n.blobs.problem(); problem != "" {
		problems = append(problems, fmt.Errorf("cannot use the blob store: %s", problem))
	}
	if err := n.host.DiskRefusal(); err != nil {
		problems = append(problems, fmt.Errorf("its disk refuses writes: %w", err))
	}
	if !n.escrow.Refilled() {
		problems = append(problems, errors.New("recent blobs may have too few copies"))
	}
	if n.host.DiskHung() > 0 {
		problems = append(problems, errors.New("its disk does not answer"))
	}
	if n.control.RolledBack() {
		problems = append(problems, errors.New(control.RolledBackWords))
	}
	if n.control.Closed() {
		problems = append(problems, errors.New(control.ClosedWords))
	}
	for _, group := range n.mesh.Layout().Groups {
		if !slices.Contains(group.Members, n.config.Node) {
			continue
		}
		if h := n.replica(group.ID); h == nil {
			problems = append(problems, fmt.Errorf("%s is not open yet", layout.GroupName(group.ID)))
		} else if status := h.Status(); !status.Cleared || status.Leader == 0 {
			problems = append(problems, fmt.Errorf("%s is %s: %s", layout.GroupName(group.ID), status.Role, status.Waiting))
		}
	}
	return errors.Join(problems...)
}

var blobsUp = prometheus.NewDesc("capline_ledger_blob_store_up", "Whether the last probe of the blob store succeeded.", nil, nil)

var rolledBack = prometheus.NewDesc("capline_ledger_rolled_back", "Whether a machine, a mark or the witness shows that the ledgers lack what they once confirmed.", nil, nil)

var awaitsVouch = prometheus.NewDesc("capline_ledger_awaits_vouch", "Whether nothing is dealt until the operator vouches for a recovery.", nil, nil)

var slow = prometheus.NewDesc("capline_ledger_slow", "Whether the node keeps falling behind, and so gives way.", nil, nil)

var replicaGauges = []struct {
	desc  *prometheus.Desc
	value func(layout.Replica) float64
}{
	{replicaDesc("leading", "Whether this node leads the group."), func(r layout.Replica) float64 { return indicator(r.Leading) }},
	{replicaDesc("cleared", "Whether the replica has recovered since the node started."), func(r layout.Replica) float64 { return indicator(r.Cleared) }},
	{replicaDesc("unstored", "Whether the leader has found the blob store's copy of the log to have a hole, or old parts."), func(r layout.Replica) float64 { return indicator(r.Unstored != "") }},
	{replicaDesc("term", "The Raft term, which rises with each election."), func(r layout.Replica) float64 { return float64(r.Term) }},
	{replicaDesc("applied_index", "The last entry applied."), func(r layout.Replica) float64 { return float64(r.Applied) }},
	{replicaDesc("disk_bytes", "The size of the log and the snapshot."), func(r layout.Replica) float64 { return float64(r.DiskBytes) }},
}

func replicaDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("capline_ledger_replica_"+name, help, []string{"group"}, nil)
}

func indicator(is bool) float64 {
	if is {
		return 1
	}
	return 0
}

// healthCollector reads the node's health at each scrape.
type healthCollector struct{ node *node }

func (healthCollector) Describe(descs chan<- *prometheus.Desc) {
	descs <- blobsUp
	descs <- slow
	descs <- rolledBack
	descs <- awaitsVouch
	for _, gauge := range replicaGauges {
		descs <- gauge.desc
	}
}

func (c healthCollector) Collect(metrics chan<- prometheus.Metric) {
	health := c.node.health()
	wentBack := func(r layout.Replica) bool { return r.Halt == layout.RolledBack }
	metrics <- prometheus.MustNewConstMetric(blobsUp, prometheus.GaugeValue, indicator(health.BlobError == ""))
	metrics <- prometheus.MustNewConstMetric(slow, prometheus.GaugeValue, indicator(health.Slow != ""))
	metrics <- prometheus.MustNewConstMetric(rolledBack, prometheus.GaugeValue, indicator(health.RolledBack || slices.ContainsFunc(health.Replicas, wentBack)))
	metrics <- prometheus.MustNewConstMetric(awaitsVouch, prometheus.GaugeValue, indicator(c.node.control.AwaitsVouch()))
	for _, r := range health.Replicas {
		for _, gauge := range replicaGauges {
			metrics <- prometheus.MustNewConstMetric(gauge.desc, prometheus.GaugeValue, gauge.value(r), strconv.Itoa(int(r.Group)))
		}
	}
}
