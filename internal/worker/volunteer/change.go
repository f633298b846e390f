package volunteer

import (
	"cmp"
	"time"

	"capline/internal/proto/release"
)

// A Change has the settings that a volunteer has chosen anew. Those that are nil stay as they are.
type Change struct {
	Cores                               *int
	Memory, Disk, DownloadRate          *int64
	Hours                               *Hours
	OnBattery, NormalPriority, WhenIdle *bool
	IdleAfter                           *time.Duration
	ReleaseKey                          *release.Key
	AutoUpdate                          *bool
	UpdateEvery                         *time.Duration
	GPU                                 *bool
	GPUMemory                           *int64
	GPUShare                            *float64
}

func (c Change) applyTo(s *Settings) {
	s.Cores, s.Memory, s.DownloadRate = *cmp.Or(c.Cores, &s.Cores), *cmp.Or(c.Memory, &s.Memory), *cmp.Or(c.DownloadRate, &s.DownloadRate)
	s.Disk, s.Hours = cmp.Or(c.Disk, s.Disk), *cmp.Or(c.Hours, &s.Hours)
	s.OnBattery, s.NormalPriority = *cmp.Or(c.OnBattery, &s.OnBattery), *cmp.Or(c.NormalPriority, &s.NormalPriority)
	s.WhenIdle, s.IdleAfter = *cmp.Or(c.WhenIdle, &s.WhenIdle), *cmp.Or(c.IdleAfter, &s.IdleAfter)
	s.ReleaseKey, s.AutoUpdate, s.UpdateEvery = *cmp.Or(c.ReleaseKey, &s.ReleaseKey), *cmp.Or(c.AutoUpdate, &s.AutoUpdate), *cmp.Or(c.UpdateEvery, &s.UpdateEvery)
	s.GPU, s.GPUMemory, s.GPUShare = *cmp.Or(c.GPU, &s.GPU), *cmp.Or(c.GPUMemory, &s.GPUMemory), *cmp.Or(c.GPUShare, &s.GPUShare)
}

// lookPatience is how long the answer to a change waits to show its effect. On a very busy machine a look takes seconds.
const lookPatience = time.Second

// change gives a running worker other settings.
func (w *Worker) change(request Request) {
	var before, after Settings
	apply := func() {
		before = w.folder.Settings
		request.applyTo(&w.folder.Settings)
		after = w.folder.Settings
		w.fitSettings()
	}
	if request.Order == Pause {
		w.steer(apply)
	} else {
		w.locked(apply) // It takes no work until it has looked at the machine again.
	}
	if after.DiskLimit() != before.DiskLimit() {
		w.data.SetLimit(after.DiskLimit())
		w.agent.ReviewData()
		w.trimData()
	}
	w.save(true)
	looked, patience := make(chan struct{}), time.After(lookPatience)
	select {
	case w.changes <- looked:
	default: // Those that wait will be followed by a look that also sees this one.
	}
	select {
	case <-looked:
	case <-patience:
	}
}
