package cli

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"capline/internal/worker/agent"
	"capline/internal/worker/datacache"
	"capline/internal/worker/volunteer"
)

// chosenSettings are the worker's flags. One that is not given keeps its value from the last start.
type chosenSettings struct {
	volunteer.Settings
	memory, disk, downloadRate string
	releaseKey                 releaseKeyFlag
	gpu                        gpuFlags
}

func (c *chosenSettings) declare(flags *pflag.FlagSet) {
	flags.IntVar(&c.Cores, "cores", 0, "tasks, or documents of one, to run at once (default: half of the cores)")
	flags.StringVar(&c.memory, "memory", "", "`size` of memory for tasks (default: half of the memory, up to "+humanize.IBytes(agent.DefaultMemory)+")")
	flags.StringVar(&c.disk, "disk", humanize.IBytes(datacache.DefaultLimit), "`size` of disk for the data of jobs, such as models; 0 takes no job that has any")
	flags.TextVar(&c.Hours, "hours", volunteer.Hours(""), "local `times` at which to take work, such as 18:00-08:00,12:00-13:00")
	flags.StringVar(&c.downloadRate, "download-rate", "0", "most `bytes` to download a second, such as 500KB; 0 is no limit")
	flags.BoolVar(&c.OnBattery, "on-battery", false, "work on battery too")
	flags.BoolVar(&c.NormalPriority, "normal-priority", false, "do not yield the processor to other programs")
	flags.BoolVar(&c.WhenIdle, "when-idle", false, "work only while nobody uses the machine")
	flags.DurationVar(&c.IdleAfter, "idle-after", volunteer.DefaultIdleAfter, "`time` for which nobody must have used it; implies --when-idle")
	c.releaseKey.declare(flags)
	flags.BoolVar(&c.AutoUpdate, "auto-update", false, "install the operator's releases by itself, if they are signed with --release-key")
	flags.DurationVar(&c.UpdateEvery, "update-every", volunteer.DefaultUpdateEvery, "`time` between its looks for one; implies --auto-update")
	c.gpu.declare(flags, volunteer.DefaultGPUShare)
}

func (c *chosenSettings) parse(flags *pflag.FlagSet) (change volunteer.Change, _ error) {
	if flags.Changed("cores") && (c.Cores < 1 || c.Cores > agent.MaxCores) {
		return change, usageErrorf("--cores must be 1 to %d", agent.MaxCores)
	}
	memory, err := parseSize(c.memory)
	if flags.Changed("memory") && (err != nil || memory < volunteer.LeastMemory || memory > math.MaxInt64) {
		return change, usageErrorf("--memory must be a size of at least %s, such as 2GiB or 1.5GB", humanize.IBytes(volunteer.LeastMemory))
	}
	disk, err := parseSize(c.disk)
	if err != nil || disk > math.MaxInt64 {
		return change, usageErrorf("--disk must be a size, such as 5GB or 1.5GB, or 0")
	}
	rate, err := parseSize(strings.TrimSuffix(c.downloadRate, "/s"))
	if err != nil || rate != 0 && rate < agent.LeastDownloadRate || rate > math.MaxInt64 {
		return change, usageErrorf("--download-rate is in bytes a second: at least %s, such as 500KB or 1.5MB, or 0 for no limit", humanize.IBytes(agent.LeastDownloadRate))
	}
	if c.IdleAfter < time.Second {
		return change, usageErrorf("--idle-after must be at least 1s, such as 10m")
	}
	if c.UpdateEvery < time.Second {
		return change, usageErrorf("--update-every must be at least 1s, such as 6h")
	}
	key, err := c.releaseKey.parse(flags)
	if err != nil {
		return change, err
	}
	change = volunteer.Change{
		ReleaseKey: key, UpdateEvery: ifGiven(flags, "update-every", c.UpdateEvery),
		AutoUpdate: cmp.Or(ifGiven(flags, "auto-update", c.AutoUpdate), ifGiven(flags, "update-every", true)),
		Cores:      ifGiven(flags, "cores", c.Cores), Memory: ifGiven(flags, "memory", int64(memory)), Disk: ifGiven(flags, "disk", int64(disk)),
		Hours: ifGiven(flags, "hours", c.Hours), DownloadRate: ifGiven(flags, "download-rate", int64(rate)),
		OnBattery: ifGiven(flags, "on-battery", c.OnBattery), NormalPriority: ifGiven(flags, "normal-priority", c.NormalPriority),
		// To say how long the worker waits is to ask that it wait.
		WhenIdle: cmp.Or(ifGiven(flags, "when-idle", c.WhenIdle), ifGiven(flags, "idle-after", true)), IdleAfter: ifGiven(flags, "idle-after", c.IdleAfter),
	}
	err = c.gpu.addTo(&change, flags)
	return change, err
}

func ifGiven[T any](flags *pflag.FlagSet, name string, value T) *T {
	if !flags.Changed(name) {
		return nil
	}
	return &value
}
