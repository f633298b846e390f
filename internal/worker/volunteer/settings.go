package volunteer

import (
	"cmp"
	"runtime"

	"capline/internal/base/hostmemory"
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
	Hours  Hours `json:"hours,omitempty"`
	// DownloadRate is in bytes a second. Zero is no limit.
	DownloadRate   int64 `json:"download_rate,omitempty"`
	OnBattery      bool  `json:"on_battery,omitempty"`
	NormalPriority bool  `json:"normal_priority,omitempty"`
	// Disk is nil unless it was chosen.
	Disk *int64 `json:"disk_bytes,omitempty"`
}

// DiskLimit is the most bytes of functions' data that the worker keeps.
func (s Settings) DiskLimit() int64 { return *cmp.Or(s.Disk, new(int64(datacache.DefaultLimit))) }

// here fits the settings to what this process may use. Both figures follow a cgroup's limits.
func (s Settings) here() Settings { return s.within(runtime.GOMAXPROCS(0), hostmemory.Total()) }

// within leaves half of the machine to its owner by default. It never offers memory that is not there,
// since the system would end a sandbox, and its task would have cost the customer a reader.
func (s Settings) within(cores int, memory int64) Settings {
	s.Cores = cmp.Or(s.Cores, min(max(1, cores/2), agent.MaxCores))
	s.Memory = min(cmp.Or(s.Memory, min(agent.DefaultMemory, max(memory/2, LeastMemory))), memory/4*3)
	return s
}
