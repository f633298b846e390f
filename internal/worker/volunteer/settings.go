package volunteer

import (
	"cmp"
	"runtime"
	"time"

	"capline/internal/base/hostmemory"
	"capline/internal/proto/release"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
	"capline/internal/worker/datacache"
)

// LeastMemory fits the largest group beside a module at its default limit. A worker with less would be
// charged for tasks that it must give back.
const LeastMemory = spec.LeastMemory

// Settings are what the volunteer gives. They last from one start to the next.
type Settings struct {
	// Cores and Memory are saved as zero unless they were chosen, so that defaults follow the limits of each start.
	Cores  int   `json:"cores"`
	Memory int64 `json:"memory_bytes"`
	Paused bool  `json:"paused"`
	// PausedUntil is zero for a pause that only Resume ends.
	PausedUntil time.Time `json:"paused_until,omitzero"`
	Hours       Hours     `json:"hours,omitempty"`
	// DownloadRate is in bytes a second. Zero is no limit.
	DownloadRate   int64 `json:"download_rate,omitempty"`
	OnBattery      bool  `json:"on_battery,omitempty"`
	NormalPriority bool  `json:"normal_priority,omitempty"`
	// WhenIdle has the worker wait until nobody has used the machine for IdleAfter, or else for DefaultIdleAfter.
	WhenIdle  bool          `json:"when_idle,omitempty"`
	IdleAfter time.Duration `json:"idle_after_ns,omitempty"`
	// ReleaseKey comes only from the volunteer. AutoUpdate has the worker ask for a release each UpdateEvery, or else DefaultUpdateEvery.
	ReleaseKey  release.Key   `json:"release_key,omitempty"`
	AutoUpdate  bool          `json:"auto_update,omitempty"`
	UpdateEvery time.Duration `json:"update_every_ns,omitempty"`
	// GPU lends that. GPUMemory and GPUShare are zero unless they were chosen.
	GPU       bool    `json:"gpu,omitempty"`
	GPUMemory int64   `json:"gpu_memory_bytes,omitempty"`
	GPUShare  float64 `json:"gpu_share,omitempty"`
	// Disk is nil unless it was chosen.
	Disk *int64 `json:"disk_bytes,omitempty"`
}

// DiskLimit is the most bytes of functions' data that the worker keeps.
func (s Settings) DiskLimit() int64 { return *cmp.Or(s.Disk, new(int64(datacache.DefaultLimit))) }

// updateEvery is zero unless the worker updates itself.
func (s Settings) updateEvery() time.Duration {
	if !s.AutoUpdate {
		return 0
	}
	return cmp.Or(s.UpdateEvery, DefaultUpdateEvery)
}

// endPause reports whether it found a pause whose time is up.
func (s *Settings) endPause(now time.Time) (ended bool) {
	if ended = !s.PausedUntil.IsZero() && !now.Before(s.PausedUntil); ended {
		s.Paused, s.PausedUntil = false, time.Time{}
	}
	return ended
}

// here fits the settings to what this process may use. Both figures follow a cgroup's limits.
func (s Settings) here() Settings { return s.within(runtime.GOMAXPROCS(0), hostmemory.Total()) }

// within leaves half of the machine to its owner by default. It never offers memory that is not there,
// since the system would end a sandbox, and its task would have cost the customer a reader.
func (s Settings) within(cores int, memory int64) Settings {
	s.Cores = cmp.Or(s.Cores, min(max(1, cores/2), agent.MaxCores))
	s.Memory = min(cmp.Or(s.Memory, min(agent.DefaultMemory, max(memory/2, LeastMemory))), memory/4*3)
	return s
}
