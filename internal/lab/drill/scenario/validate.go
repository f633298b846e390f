package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"capline/internal/proto/job"
	"capline/internal/proto/layout"
	"capline/internal/proto/spec"
	"capline/internal/worker/agent"
)

// Limits on a drill file.
const (
	MaxMachines         = 2_000_000
	MaxJobs             = 5000
	maxPlacers          = 192
	maxSeconds          = 7 * 24 * 3600
	leastPeriod         = 0.01
	maxName             = 48
	maxDelayMs          = 60_000
	leastMbit, mostMbit = 0.001, 1e6
)

// complaints gathers everything that is wrong with a file, so that one run names it all.
type complaints struct {
	where string
	found []error
}

func (c *complaints) unless(ok bool, format string, args ...any) {
	if !ok {
		c.found = append(c.found, errors.New(c.where+fmt.Sprintf(format, args...)))
	}
}

func (c *complaints) between(field string, r Range, least, most float64) {
	c.unless(r.Low >= least && r.High <= most, "%s must be from %s to %s", field, plain(least), plain(most))
}

func plain(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

func (c *complaints) name(name string, taken map[string]bool) {
	odd := strings.ContainsFunc(name, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	c.unless(name != "" && len(name) <= maxName && !odd, "name is required, with up to %d bytes and no spaces", maxName)
	c.unless(!taken[name], "the name %q is used twice", name)
	taken[name] = true
}

// Validate reports everything that is wrong with the file.
func (f *File) Validate() error {
	var c complaints
	c.between("cluster.ledgers", Exactly(float64(f.Cluster.Ledgers)), 3, layout.MaxNodes)
	c.between("cluster.placers", Exactly(float64(f.Cluster.Placers)), 1, maxPlacers)
	replicas := f.Cluster.ReplicaCount()
	c.unless(replicas == 3 || replicas == 5 && f.Cluster.Ledgers >= 5, "cluster.replicas must be 3 or 5, and at most the ledgers")
	c.between("cluster.ledger_mib", Exactly(float64(f.Cluster.LedgerMiB)), 0, 1<<30)
	c.between("cluster.cache_mib", Exactly(float64(f.Cluster.CacheMiB)), 0, 1<<30)
	c.unless(f.Cluster.Zones == 0 || f.Cluster.Zones >= 3 && f.Cluster.Zones <= f.Cluster.Ledgers, "cluster.zones must be at least 3, and at most the ledgers")
	if f.Cluster.StoreMs != nil {
		c.between("cluster.store_ms", Exactly(*f.Cluster.StoreMs), 0, maxDelayMs)
	}
	c.between("deadline_s", Exactly(float64(f.Deadline)), 0.001, maxSeconds)
	c.unless(len(f.Jobs) > 0, "jobs needs at least one class")

	dataMB := map[string]float64{}
	for _, class := range f.Jobs {
		dataMB[class.Data] = class.DataMB
	}
	classes, customers := map[string]bool{}, map[string]bool{}
	for i, class := range f.Fleet {
		c.where = fmt.Sprintf("fleet[%d]: ", i)
		c.name(class.Name, classes)
		for _, name := range class.HasData {
			c.unless(name != "" && dataMB[name] > 0, "has_data names %q, which is no job's data", name)
		}
		class.validate(&c)
	}
	for i, class := range f.Jobs {
		c.where = fmt.Sprintf("jobs[%d]: ", i)
		c.name(class.Name, customers)
		c.unless(class.Data == "" || class.DataMB > 0 && class.DataMB == dataMB[class.Data], "every class with the data %q needs the same data_mb", class.Data)
		class.validate(&c)
	}
	for i, event := range f.Events {
		c.where = fmt.Sprintf("events[%d]: ", i)
		event.validate(&c)
		c.unless(f.Cluster.StoreMs != nil || !event.OnStore(), "%s needs cluster.store_ms", event.Do)
		c.unless(f.Cluster.Witness || !event.Target.HasStore(), "a rollback of %s needs cluster.witness", event.Target)
		c.unless(f.Cluster.Zones != 0 || event.Target != Zone, "the target zone needs cluster.zones")
		c.unless(event.Class == "" || classes[event.Class], "the fleet has no class %q", event.Class)
		for _, name := range event.Owners {
			_, known := f.enrollmentNamed(name)
			c.unless(known, "the fleet has no enrollment %q", name)
		}
	}
	return errors.Join(c.found...)
}

func (o OwnerClass) validate(c *complaints) {
	c.between("owners", Exactly(float64(o.Owners)), 1, MaxMachines)
	c.between("machines", o.Machines, 1, MaxMachines)
	c.between("speed", o.Speed, 0.000001, 1e6)
	c.between("cores", o.Cores, 1, agent.MaxCores)
	c.between("rtt_ms", o.RTTMs, 0, maxDelayMs)
	if o.DownMbit != nil {
		c.between("down_mbit", *o.DownMbit, leastMbit, mostMbit)
	}
	if o.UpMbit != nil {
		c.between("up_mbit", *o.UpMbit, leastMbit, mostMbit)
	}
	c.unless(o.JoinAt == nil || o.JoinAt.Kind != AtOverrun, `only a merge can be at "overrun"`)
	c.between("on_s and off_s", Range{float64(min(o.On, o.Off)), float64(max(o.On, o.Off))}, 0, maxSeconds)
	c.unless((o.On > 0) == (o.Off > 0), "on_s and off_s go together")
	c.between("lie", Exactly(o.Lie), 0, 1)
	c.between("fail", Exactly(o.Fail), 0, 1)
	c.between("abandon", Exactly(o.Abandon), 0, 1)
	c.between("replay", Exactly(o.Replay), 0, 1)
}

func (j JobClass) validate(c *complaints) {
	c.between("count", Exactly(float64(j.Count)), 1, MaxJobs)
	c.between("groups", j.Groups, 1, job.MaxGroups)
	c.between("docs_per_group", j.DocsPerGroup, 1, spec.MaxGroupDocs)
	c.between("doc_bytes", j.DocBytes, 0, spec.MaxGroupBytes)
	c.between("work_ms", j.WorkMs, 0, 1000*maxSeconds)
	c.between("work_ms_per_kb", Exactly(j.WorkMsPerKB), 0, 1e6)
	if j.CombineMs != nil {
		c.between("combine_ms", *j.CombineMs, 0, 1000*maxSeconds)
	}
	c.between("slow_share", Exactly(j.SlowShare), 0, 1)
	c.between("slow_ms", j.SlowMs, 0, 1000*maxSeconds)
	c.unless(j.SlowShare == 0 || j.SlowMs.High > 0, "slow_share needs slow_ms")
	c.between("checks", Exactly(float64(j.Checks)), 1, job.MaxChecks)
	c.unless(j.Text == "" || j.Text == Mail, `text is %q, but can only be "mail"`, j.Text)
	if j.DataMB != 0 {
		c.between("data_mb", Exactly(j.DataMB), 0.001, spec.MaxDataBytes/1e6)
	}
	if j.ResultBytes != (Range{}) {
		c.between("result_bytes", j.ResultBytes, 1, spec.MaxResultBytes)
	}
	if j.UploadMbit != nil {
		c.between("upload_mbit", Exactly(*j.UploadMbit), leastMbit, mostMbit)
	}
	c.between("weight", Exactly(j.Weight), 1.0/job.MaxWeight, job.MaxWeight)
	c.unless(j.Cap > 0 && j.Cap <= 1, "cap must be above 0 and at most 1")
	c.unless(j.SubmitAt.Kind != AtOverrun, `only a merge can be at "overrun"`)
	c.unless(len(j.Expect) > 0, "expect needs at least one state")
	for _, state := range j.Expect {
		c.unless(slices.Contains([]State{Finished, Held, Refused}, state), "expect has %q, but takes finished, held and refused", state)
	}
}

// OnStore reports whether the event is a fault of the blob store.
func (e Event) OnStore() bool { return e.Do == ThrottleStore || e.Do == SlowStore }

// HarmsACopy reports whether the event takes away one whole copy of the logs, and leaves the other.
func (e Event) HarmsACopy() bool {
	return e.Do == LoseLogs || e.Target == AllLedgers && (e.Do == Wipe || e.Do == Rollback)
}

func (e Event) validate(c *complaints) {
	onMachines := e.Do == PauseMachines || e.Do == DropMachines
	onServers := slices.Contains([]Action{Kill, Pause, Starve, Isolate, Wipe, Rollback}, e.Do)
	onOwners := e.Do == Merge || e.Do == Suspend
	if !onMachines && !onServers && !onOwners && !e.OnStore() && e.Do != LoseLogs {
		c.unless(false, "do is %q, but must be pause_machines, drop_machines, merge, suspend, kill, pause, starve, isolate, wipe, rollback, lose_logs, throttle_store or slow_store", e.Do)
		return
	}
	field := func(name string, given, wanted bool) {
		c.unless(given || !wanted, "%s needs %s", e.Do, name)
		c.unless(wanted || !given, "%s takes no %s", e.Do, name)
	}
	field("at", e.At != nil, true)
	field("share", e.Share != nil, onMachines || e.Do == Starve || e.Do == SlowStore)
	field("delay_ms", e.DelayMs != nil, e.Do == SlowStore)
	field("class", e.Class != "", onMachines && e.Class != "")
	field("owners", len(e.Owners) > 0, onOwners)
	field("target", e.Target != "", onServers)
	field("age_s", e.Age != nil, e.Do == Rollback)
	field("period_s", e.Period != nil, e.Period != nil && e.Do == Starve)
	field("for_s", e.For != nil, e.For != nil && e.Do != Merge && e.Do != LoseLogs)

	c.unless(e.At == nil || e.At.Kind != AtOverrun || e.Do == Merge, `only a merge can be at "overrun"`)
	c.unless(e.Share == nil || *e.Share >= 0 && *e.Share <= 1, "share must be from 0 to 1")
	c.unless(e.Share == nil || *e.Share > 0 || e.Do != Starve, "starve needs a share above 0: use pause for none")
	c.unless(e.Period == nil || *e.Period >= leastPeriod && *e.Period <= maxSeconds, "period_s must be from %v to %d", leastPeriod, maxSeconds)
	c.unless(e.DelayMs == nil || *e.DelayMs >= 0 && *e.DelayMs <= maxDelayMs, "delay_ms must be from 0 to %d", maxDelayMs)
	c.unless(e.For == nil || *e.For >= 0 && *e.For <= maxSeconds, "for_s must be from 0 to %d", maxSeconds)
	c.unless(e.Age == nil || *e.Age >= 0 && *e.Age <= maxSeconds, "age_s must be from 0 to %d", maxSeconds)
	c.unless(e.Target == "" || slices.Contains([]Target{Leader, Follower, AllLedgers, OnePlacer, AllPlacers, Zone, LedgersAndStore, Everything}, e.Target),
		"target is %q, but must be leader, follower, ledgers, placer, placers, zone, ledgers_and_store or everything", e.Target)
	c.unless(!e.Target.HasStore() || e.Do == Rollback, "only a rollback can hit %s", e.Target)
}

// enrollmentNamed returns the place of NAME-n among all the fleet's enrollments.
func (f *File) enrollmentNamed(name string) (uint32, bool) {
	first := 0
	for _, class := range f.Fleet {
		number, ok := strings.CutPrefix(name, class.Name+"-")
		if n, err := strconv.Atoi(number); ok && err == nil && n >= 0 && n < class.Owners && strconv.Itoa(n) == number {
			return uint32(first + n), true
		}
		first += class.Owners
	}
	return 0, false
}
