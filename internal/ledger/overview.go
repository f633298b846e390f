package ledger

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

var (
	jobsDesc     = prometheus.NewDesc("capline_ledger_jobs", "Jobs in each condition, at the directory's leader. Those over the cap count until they are deleted.", []string{"condition"}, nil)
	excessDesc   = prometheus.NewDesc("capline_ledger_job_groups_over_cap", "The groups that a job's owners have read beyond its cap, over all runs, at the directory's leader.", []string{"id"}, nil)
	groupsDesc   = prometheus.NewDesc("capline_ledger_job_groups", "The groups that a running or held job is to run, at the directory's leader.", []string{"id"}, nil)
	doneDesc     = prometheus.NewDesc("capline_ledger_job_groups_done", "Those of them that are accepted or given up, at the directory's leader.", []string{"id"}, nil)
	leftDesc     = prometheus.NewDesc("capline_ledger_job_seconds_left", "The forecast for a running job that has one, at the directory's leader.", []string{"id"}, nil)
	ownersDesc   = prometheus.NewDesc("capline_ledger_owners", "Owners who are online, or were seen in the last day, at the directory's leader.", []string{"presence"}, nil)
	onlineDesc   = prometheus.NewDesc("capline_ledger_machines_online", "Machines whose heartbeats are arriving, at the directory's leader.", nil, nil)
	gpusDesc     = prometheus.NewDesc("capline_ledger_gpus_online", "Those of them that lend a GPU, at the directory's leader.", nil, nil)
	quotaDesc    = prometheus.NewDesc("capline_ledger_quota_used_ratio", "How much of a customer's quota is taken, at the directory's leader.", []string{"customer", "quota"}, nil)
	outdatedDesc = prometheus.NewDesc("capline_ledger_machines_outdated", "Machines that were turned away for an earlier release's worker, at the directory's leader.", nil, nil)
	zoneDesc     = prometheus.NewDesc("capline_ledger_vital_zones", "Zones whose loss would stop something, at the directory's leader.", nil, nil)
	backupDesc   = prometheus.NewDesc("capline_ledger_last_backup_timestamp_seconds", "When the last backup that this ledger heard of was taken, or 0.", nil, nil)
)

// overviewCollector reads at each scrape what the operator should be alerted to, so a cluster that nobody scrapes pays nothing.
type overviewCollector struct{ node *node }

func (overviewCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{jobsDesc, excessDesc, groupsDesc, doneDesc, leftDesc, ownersDesc, onlineDesc, gpusDesc, quotaDesc, outdatedDesc, zoneDesc, backupDesc} {
		descs <- desc
	}
}

func (c overviewCollector) Collect(metrics chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	gauge(backupDesc, float64(c.node.config.LastBackup()))
	o, leading := c.node.control.Overview(context.Background())
	if !leading {
		return
	}
	gauge(outdatedDesc, float64(c.node.control.Presence.Outdated()))
	vital := 0
	if len(c.node.mesh.Layout().Zones()) > 0 {
		vital = len(c.node.mesh.Survey(context.Background()).ZoneRisks())
	}
	gauge(zoneDesc, float64(vital))
	for condition, n := range map[string]int{"running": o.Running, "held": o.Held, "stalled": o.Stalled, "over_cap": o.OverCap, "unread": o.Unread} {
		gauge(jobsDesc, float64(n), condition)
	}
	for id, groups := range o.Excess {
		gauge(excessDesc, float64(groups), id.String())
	}
	for id, progress := range o.Progress {
		gauge(groupsDesc, float64(progress.Groups), id.String())
		gauge(doneDesc, float64(progress.Done), id.String())
		if progress.SecondsLeft > 0 {
			gauge(leftDesc, progress.SecondsLeft, id.String())
		}
	}
	gauge(ownersDesc, float64(o.OwnersOnline), "online")
	gauge(ownersDesc, float64(o.OwnersSeen), "seen")
	gauge(onlineDesc, float64(o.MachinesOnline))
	gauge(gpusDesc, float64(c.node.control.Presence.GPUsOnline(job.Readers{})))
	for _, customer := range o.Customers {
		for name, usage := range map[string]*api.Usage{"memory": customer.Memory, "stored": customer.Stored} {
			gauge(quotaDesc, float64(usage.Used)/float64(max(1, usage.Quota)), customer.Name, name)
		}
	}
}
