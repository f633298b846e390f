package api

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Limits on operators' calls.
const (
	// MaxBatch is the most names in one call. See many.go for longer lists.
	MaxBatch = 5000
	// MaxPage is the most accounts, machines, merges or hints in one reply.
	MaxPage = 10_000
)

// Calls by which an operator runs the fleet.
var (
	Accounts = Method[AccountsRequest, AccountList]{Name: "accounts", Roles: operators}
	Machines = Method[MachinesRequest, MachineList]{Name: "machines", Roles: operators}
	// SetStanding suspends, reinstates or revokes. It answers once every shard obeys, and a restore would keep the change.
	SetStanding = Method[StandingRequest, StandingReply]{Name: "standing", Roles: operators, Dated: true}
	// SetQuota answers once a restore would keep the change.
	SetQuota = Method[QuotaRequest, None]{Name: "quota", Roles: operators, Dated: true}
	// Vouch gives the operator's word that the cluster has lost nothing, in place of machines' evidence.
	Vouch = Method[None, None]{Name: "vouch", Roles: operators, Dated: true}
	// Merge may answer while the merge is pending. Repeat it until it is acknowledged.
	Merge  = Method[MergeRequest, MergeReply]{Name: "merge", Roles: operators, Dated: true}
	Merges = Method[None, MergeList]{Name: "merges", Roles: operators}
	Hints  = Method[None, HintList]{Name: "hints", Roles: operators}
	Fleet  = Method[None, FleetSummary]{Name: "fleet", Roles: operators}
)

// A Standing says whether an account or a machine may take part.
type Standing string

// The standings. Revoked is final, and so is Left, which a machine chooses itself.
const (
	Active    Standing = "active"
	Suspended Standing = "suspended"
	Revoked   Standing = "revoked"
	Left      Standing = "left"
)

// An AccountsRequest asks for a page of one role's accounts. After is the Next of the page before.
type AccountsRequest struct {
	Role  Role   `json:"role"`
	After uint32 `json:"after,omitempty"`
	// Search keeps only the accounts with this in their names, in upper or lower case, or with this tag or number, as in "7" or "Owner 7".
	Search string `json:"search,omitempty"`
}

// An AccountList is a page of accounts. Next is zero on the last.
type AccountList struct {
	Accounts []Account `json:"accounts"`
	Next     uint32    `json:"next,omitempty"`
}

// An Account is the holder of one token. Machines, Results, Presence, MergedInto and Tags are for owners, and the rest for customers.
type Account struct {
	ID       uint32   `json:"id"`
	Name     string   `json:"name"`
	Standing Standing `json:"standing"`
	Machines int      `json:"machines,omitempty"`
	// Results counts those that it reported, in the jobs that have ended and left the ledgers, but for the Outvoted ones.
	Results uint64 `json:"results,omitempty"`
	// Outvoted counts those that differed from the result on which other owners agreed.
	Outvoted uint64 `json:"outvoted,omitempty"`
	// Presence is "reachable", "seen" (in the last day) or "absent".
	Presence string `json:"presence,omitempty"`
	// MergedInto names the first enrollment of this one's owner, if that is another.
	MergedInto string `json:"merged_into,omitempty"`
	// Tags are the enrollment's own. Its owner has those that all of its enrollments do.
	Tags job.Tags `json:"tags,omitempty"`
	// VoidTags are those of them that do not count, since an enrollment that it is merged with lacks them.
	VoidTags job.Tags `json:"void_tags,omitempty"`
	// Unclaimed tells that a restore which lost the logs has made the customer's account again, and that it has no token yet.
	Unclaimed bool `json:"unclaimed,omitempty"`
	// Memory is what the customer's running jobs reserve in the ledgers, and Stored what its jobs take in the blob store.
	Memory *Usage `json:"memory,omitempty"`
	Stored *Usage `json:"stored,omitempty"`
	// Share weighs a customer's part of the fleet against others'.
	Share int64 `json:"share,omitempty"`
}

// A Usage is how many bytes of a quota are taken.
type Usage struct {
	Used  int64 `json:"used"`
	Quota int64 `json:"quota"`
}

// A QuotaRequest changes a customer's quota in bytes, or the default if it names nobody.
// A part that is nil stays as it is, and one that is zero goes back to the default.
type QuotaRequest struct {
	Customer string `json:"customer,omitempty"`
	Memory   *int64 `json:"memory,omitempty"`
	Stored   *int64 `json:"stored,omitempty"`
	// Share is from 1 to 1,000. Customers who have work divide the fleet in the ratio of theirs.
	Share *int64 `json:"share,omitempty"`
}

// A MachinesRequest asks for a page of machines, of one enrollment if Owner names it.
type MachinesRequest struct {
	Owner string        `json:"owner,omitempty"`
	After ident.Machine `json:"after,omitempty"`
}

// A MachineList is a page of machines. Next is zero on the last.
type MachineList struct {
	Machines []Machine     `json:"machines"`
	Next     ident.Machine `json:"next,omitempty"`
}

// A Machine is one enrolled agent.
type Machine struct {
	ID ident.Machine `json:"id"`
	// Check is that of its Number, if that needs one.
	Check    string   `json:"check,omitempty"`
	Owner    string   `json:"owner"`
	Standing Standing `json:"standing"`
	// Online tells that the directory has heard from it within lost_after. Unheard tells that it has not listened for long enough to say.
	Online  bool `json:"online"`
	Unheard bool `json:"unheard,omitempty"`
	// Version is what its worker has told that leader, if anything. An Outdated worker is of an earlier release, and is turned away.
	Version  string `json:"version,omitempty"`
	Outdated bool   `json:"outdated,omitempty"`
	// GPU names the one that it lends, by its own word.
	GPU string `json:"gpu,omitempty"`
}

// A StandingRequest changes the named accounts of a role, or else machines: all of them or none.
// An owner's name stands for every enrollment merged with it.
type StandingRequest struct {
	Standing Standing        `json:"standing"`
	Role     Role            `json:"role,omitempty"`
	Names    []string        `json:"names,omitempty"`
	Machines []ident.Machine `json:"machines,omitempty"`
	// Numbered is set by Caller.SetStanding, in place of Names that are too many for a call.
	Numbered *Numbered `json:"numbered,omitempty"`
	// Checks has the Check of each of those machines that has one.
	Checks map[ident.Machine]string `json:"checks,omitempty"`
}

// A StandingReply has the owners who were not named, and have that standing too because they are merged with one who was.
type StandingReply struct {
	Merged []string `json:"merged,omitempty"`
	// Unmoved has, by name or number, those that were named and keep another standing, because that is final.
	Unmoved map[string]Standing `json:"unmoved,omitempty"`
}

// A MergeRequest declares enrollments to be one owner, for good. A dry run changes nothing.
type MergeRequest struct {
	Names  []string `json:"names"`
	DryRun bool     `json:"dry_run,omitempty"`
}

// A MergeReply describes the owner that a merge makes.
type MergeReply struct {
	// Names are all of its enrollments, those of earlier merges too. It is known by the first.
	Names []string `json:"names"`
	// Acknowledged tells that every shard has applied the merge, and that a restore would keep it.
	// Until then, Pending lists the shards that have not, and Unsaved tells that the blob store has yet to confirm it.
	Acknowledged bool          `json:"acknowledged"`
	Pending      []ident.Shard `json:"pending,omitempty"`
	Unsaved      bool          `json:"unsaved,omitempty"`
	// Effects, in a dry run, lists the jobs that these enrollments have read any of.
	Effects []JobEffect `json:"effects,omitempty"`
}

// A JobEffect is what a merge would do to one job.
type JobEffect struct {
	Job      ident.Job `json:"job"`
	Name     string    `json:"name,omitempty"`
	Customer string    `json:"customer"`
	State    job.State `json:"state"`
	job.MergeEffect
	// CapSoFar is set while the job's upload is open, to the cap that it would be judged against if it ended now.
	CapSoFar *uint32 `json:"cap_groups_so_far,omitempty"`
	// Partial tells that the cluster has lost part of its record, so that the effect may be greater.
	Partial bool `json:"partial,omitempty"`
	// Forbidden tells that the owner would be a forbidden reader of some run of the job's documents.
	Forbidden bool `json:"forbidden,omitempty"`
	// Problem is set if the job could not be read, and then its effect is unknown.
	Problem string `json:"problem,omitempty"`
}

// A MergeList has every merge, oldest first.
type MergeList struct {
	Merges []MergeRecord `json:"merges"`
}

// A MergeRecord is one merge as the operator gave it.
type MergeRecord struct {
	Names        []string `json:"names"`
	Acknowledged bool     `json:"acknowledged"`
}

// A HintList has what the directory's present leader has noticed.
type HintList struct {
	Hints []Hint `json:"hints"`
	// Unheard counts the machines in good standing whose addresses it lacks, as a new leader does until their next heartbeats.
	Unheard int `json:"unheard_machines"`
}

// The kinds of hint.
const (
	SharedAddress  = "shared_address"
	ClonedIdentity = "cloned_identity"
	// HiddenAddresses names nobody. It stands for the hints that a load balancer's addresses would give.
	HiddenAddresses = "hidden_addresses"
)

// A Hint is a reason to look into whether enrollments are one owner. It never merges them.
type Hint struct {
	Kind string `json:"kind"`
	// Detail says what was seen.
	Detail string   `json:"detail"`
	Names  []string `json:"names"`
}

// A FleetSummary counts the fleet. Owners are enrollments after merges.
type FleetSummary struct {
	Enrollments     int `json:"enrollments"`
	Owners          int `json:"owners"`
	OwnersSeen      int `json:"owners_seen"`
	OwnersReachable int `json:"owners_reachable"`
	// Barred counts enrollments that are suspended or revoked.
	Barred           int `json:"barred"`
	Machines         int `json:"machines"`
	MachinesOnline   int `json:"machines_online"`
	MachinesOutdated int `json:"machines_outdated"`
	Customers        int `json:"customers"`
	Merges           int `json:"merges"`
	MergesPending    int `json:"merges_pending"`
	// Listening tells that more machines may be online, and yet to be heard.
	Listening bool `json:"listening,omitempty"`
}
