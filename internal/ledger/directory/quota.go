package directory

import (
	"cmp"

	"capline/internal/kernel/roster"
)

// A quotaTable has the customers' quotas.
type quotaTable struct {
	quotaTableUses

	// Quotas is by customer, with the default at zero.
	Quotas []QuotaRuling
}

// MaxShare is the most times a usual customer's part of the fleet that one may have.
const MaxShare = 1000

// A Quota bounds one customer's jobs, in bytes, and weighs them against other customers'. A zero leaves that part to the default.
type Quota struct {
	Memory int64 `json:"memory,omitempty"`
	Stored int64 `json:"stored,omitempty"`
	Share  int64 `json:"share,omitempty"`
}

// A QuotaRuling is a quota, and the version that set it.
type QuotaRuling struct {
	Quota
	Changed uint64 `json:"changed,omitempty"`
}

// SetQuota changes the parts that it gives of a customer's quota, or of the default if it names nobody.
// Jobs that are already admitted stay.
type SetQuota struct {
	By uint32 `json:"by"`
	// Seen is the version that the operator had seen. The command cannot undo a later change, and so neither can its replay.
	Seen   uint64 `json:"seen"`
	Name   string `json:"name,omitempty"`
	Memory *int64 `json:"memory,omitempty"`
	Stored *int64 `json:"stored,omitempty"`
	Share  *int64 `json:"share,omitempty"`
}

func (s *quotaTable) setQuota(c *SetQuota) Outcome {
	if err := s.Admit(Operator, c.By); err != nil {
		return Outcome{Err: err}
	}
	var customer uint32
	if c.Name != "" {
		ids, err := s.Find(Customer, []string{c.Name}, c.Seen)
		if err != nil {
			return Outcome{Err: err}
		}
		customer = ids[0]
	}
	before := s.quotaRuling(customer)
	after := Quota{*cmp.Or(c.Memory, &before.Memory), *cmp.Or(c.Stored, &before.Stored), *cmp.Or(c.Share, &before.Share)}
	switch {
	case after.Memory < 0 || after.Stored < 0:
		return refuse(ErrInvalid, "a quota cannot be negative")
	case after.Share < 0 || after.Share > MaxShare:
		return refuse(ErrInvalid, "a share must be from 1 to %d", MaxShare)
	case after == before.Quota && !s.renews(before.Changed, c.Seen):
		return Outcome{Version: before.Changed}
	case before.Changed > c.Seen:
		return refuse(ErrConflict, "the quota changed after this call was made: look again, and repeat it if need be")
	}
	next := s.nextVersion
	if after.Share != before.Share { // Shards divide the fleet, so they must hear of it.
		next = s.nextPressingVersion
	}
	s.putQuota(customer, QuotaRuling{after, next()})
	return Outcome{Version: s.Latest}
}

func (s *quotaTable) quotaRuling(customer uint32) QuotaRuling {
	if int(customer) < len(s.Quotas) {
		return s.Quotas[customer]
	}
	return QuotaRuling{}
}

func (s *quotaTable) putQuota(customer uint32, ruling QuotaRuling) {
	s.Quotas = roster.Grow(s.Quotas, customer)
	s.Quotas[customer], s.Noting = ruling, max(s.Noting, ruling.Changed)
}

// Quota returns what the operator has set for a customer, or else for all. A part that neither gives is zero.
func (s *quotaTable) Quota(customer uint32) Quota {
	own, common := s.quotaRuling(customer), s.quotaRuling(0)
	return Quota{cmp.Or(own.Memory, common.Memory), cmp.Or(own.Stored, common.Stored), cmp.Or(own.Share, common.Share)}
}

// CustomerShares has the share of each customer with a job, unless that is one.
func CustomerShares(s *State) map[uint32]float64 {
	shares := map[uint32]float64{}
	for j := range s.openJobs() {
		if share := s.Quota(j.Customer).Share; share > 1 {
			shares[j.Customer] = float64(share)
		}
	}
	return shares
}
