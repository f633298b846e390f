package cli

import (
	"math"
	"strings"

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
}

func (c *chosenSettings) declare(flags *pflag.FlagSet) {
	flags.IntVar(&c.Cores, "cores", 0, "tasks, or documents of one, to run at once (default: half of the cores)")
	flags.StringVar(&c.memory, "memory", "", "`size` of memory for tasks (default: half of the memory, up to "+humanize.IBytes(agent.DefaultMemory)+")")
	flags.StringVar(&c.disk, "disk", humanize.IBytes(datacache.DefaultLimit), "`size` of disk for the data of jobs, such as models; 0 takes no job that has any")
	flags.TextVar(&c.Hours, "hours", volunteer.Hours(""), "local `times` at which to take work, such as 18:00-08:00,12:00-13:00")
	flags.StringVar(&c.downloadRate, "download-rate", "0", "most `bytes` to download a second, such as 500KB; 0 is no limit")
	flags.BoolVar(&c.OnBattery, "on-battery", false, "work on battery too")
	flags.BoolVar(&c.NormalPriority, "normal-priority", false, "do not yield the processor to other programs")
}

func (c *chosenSettings) parse(flags *pflag.FlagSet) (func(*volunteer.Settings), error) {
	if flags.Changed("cores") && (c.Cores < 1 || c.Cores > agent.MaxCores) {
		return nil, usageErrorf("--cores must be 1 to %d", agent.MaxCores)
	}
	memory, err := parseSize(c.memory)
	if flags.Changed("memory") && (err != nil || memory < volunteer.LeastMemory || memory > math.MaxInt64) {
		return nil, usageErrorf("--memory must be a size of at least %s, such as 2GiB or 1.5GB", humanize.IBytes(volunteer.LeastMemory))
	}
	disk, err := parseSize(c.disk)
	if err != nil || disk > math.MaxInt64 {
		return nil, usageErrorf("--disk must be a size, such as 5GB or 1.5GB, or 0")
	}
	rate, err := parseSize(strings.TrimSuffix(c.downloadRate, "/s"))
	if err != nil || rate != 0 && rate < agent.LeastDownloadRate || rate > math.MaxInt64 {
		return nil, usageErrorf("--download-rate is in bytes a second: at least %s, such as 500KB or 1.5MB, or 0 for no limit", humanize.IBytes(agent.LeastDownloadRate))
	}
	return func(s *volunteer.Settings) {
		flags.Visit(func(given *pflag.Flag) {
			switch given.Name {
			case "cores":
				s.Cores = c.Cores
			case "memory":
				s.Memory = int64(memory)
			case "disk":
				s.Disk = new(int64(disk))
			case "hours":
				s.Hours = c.Hours
			case "download-rate":
				s.DownloadRate = int64(rate)
			case "on-battery":
				s.OnBattery = c.OnBattery
			case "normal-priority":
				s.NormalPriority = c.NormalPriority
			}
		})
	}, nil
}
