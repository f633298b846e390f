package migrate

import (
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// An inherit is the command of releases up to 525c1981. The earliest of them had no Begin before it, and no Reach in it.
type inherit struct {
	directory.Inherit
	// Life is only in the commands of release 7781b03, which began a life with each reading.
	Life uint32 `json:"life"`
	// Unlisted and Untag come with the Last. They take some uploads' lists, and every tag.
	Unlisted []ident.Job `json:"unlisted"`
	Untag    bool        `json:"untag"`
}

func (c *inherit) steps(h directory.Heir) {
	if c.First || c.Life > h.Life {
		h.Life = max(h.Life, c.Life)
		h.BeginRetelling()
	}
	h.SkipNumbers(&c.Inherit)
	var merges []roster.Merge
	for _, fact := range c.Facts {
		if !h.HasBegun() {
			fact = beforeLives(h, fact)
		}
		merges = append(merges, h.Take(fact)...)
	}
	if c.Last {
		c.close(h)
		merges = append(merges, h.Merges()...)
	}
	if c.Life > 0 || h.HasBegun() {
		h.Retell(merges)
	}
}

func (c *inherit) close(h directory.Heir) {
	h.DropLists(c.Unlisted)
	h.WriteOff(c.History)
	if h.HasBegun() {
		h.Reconcile(c.Reach != nil)
	}
	if c.Untag {
		h.DropTags()
	}
	h.Open(c.Superseded)
	if c.Reach != nil {
		h.OpenInquest(&c.Inherit)
	}
}

// beforeLives does to a fact what the releases with no Begin did otherwise, and returns the rest of it.
func beforeLives(h directory.Heir, fact directory.Fact) directory.Fact {
	switch {
	case fact.Account != nil:
		account := *fact.Account
		fact.Account = &account
		own, namesake := h.Locate(&account)
		if own == 0 && namesake == 0 {
			own = h.AddAccount(&account, account.Name)
		} else if own == 0 {
			if own = h.AddAccount(&account, account.MarkedName()); account.Role == directory.Owner && h.Life > 0 {
				h.Unite(namesake, own)
			}
		}
		// They left an owner's presence as it was.
		account.Absent = account.Role == directory.Owner && h.Account(directory.Owner, own).Presence == roster.Absent
	case fact.Job != nil && fact.Job.Archive != nil && fact.Job.Archive.Merges > len(h.MergeLog):
		unarchived := *fact.Job
		unarchived.Archive, fact.Job = nil, &unarchived
	}
	return fact
}
