package drill

import (
	"time"

	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/stage"
	"capline/internal/lab/drill/timeline"
)

// sampleEvery is how often memory is measured.
const sampleEvery = time.Second

// A meter measures what the stage uses while the clock runs.
type meter struct {
	stage            *stage.Stage
	first, latest    stage.Usage
	firstTally       fleet.Tally
	firstWrites      int64
	started, sampled time.Time
	// spent has a sample from the start, each second and the end.
	spent []timeline.Sample
}

func startMeter(s *stage.Stage) *meter {
	m := &meter{stage: s, first: s.Usage(), firstTally: s.Fleet.Tally(), started: time.Now()}
	if s.Store != nil {
		m.firstWrites = s.Store.Writes()
	}
	return m
}

func (m *meter) sample() {
	if time.Since(m.sampled) < sampleEvery {
		return
	}
	now := m.stage.Usage()
	m.latest = stage.Usage{Ledgers: atPeak(now.Ledgers, m.latest.Ledgers), Placers: atPeak(now.Placers, m.latest.Placers), Fleet: atPeak(now.Fleet, m.latest.Fleet)}
	m.sampled = time.Now()
	m.spent = append(m.spent, timeline.Sample{At: m.sampled.Sub(m.started), Spent: m.stage.Fleet.Tally().Spent})
}

func atPeak(now, before stage.RoleUsage) stage.RoleUsage {
	return stage.RoleUsage{CPU: now.CPU, PeakBytes: max(now.PeakBytes, before.PeakBytes), PrivateBytes: max(now.PrivateBytes, before.PrivateBytes)}
}

func (m *meter) finish(summary *Summary, start time.Time) {
	m.sampled = time.Time{}
	m.sample()
	role := func(first, last stage.RoleUsage) Role {
		return Role{(last.CPU - first.CPU).Seconds(), last.PeakBytes >> 20, last.PrivateBytes >> 20}
	}
	summary.Ledgers = role(m.first.Ledgers, m.latest.Ledgers)
	summary.Placers = role(m.first.Placers, m.latest.Placers)
	summary.Fleet = role(m.first.Fleet, m.latest.Fleet)
	summary.ServerCPUSeconds = summary.Ledgers.CPUSeconds + summary.Placers.CPUSeconds
	if m.stage.Store != nil {
		reads, bytes := m.stage.Store.Served()
		summary.StoreReads, summary.StoreReadBytes, summary.StoreWrites = &reads, &bytes, new(m.stage.Store.Writes()-m.firstWrites)
	}
	tally := m.stage.Fleet.Tally()
	summary.Requests, summary.BytesDelivered = tally.Requests-m.firstTally.Requests, tally.Bytes-m.firstTally.Bytes
	summary.DataBytes = DataBytes{tally.DataFromPlacers, tally.DataFromMirror}
	if tally.FirstFetchNs != 0 {
		summary.FirstFetch = new(time.Unix(0, tally.FirstFetchNs).Sub(start).Seconds())
	}
	summary.Messages = tally.Messages - m.firstTally.Messages
}
