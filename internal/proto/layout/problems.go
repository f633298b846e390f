package layout

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"capline/internal/proto/ident"
)

// A finding is a sentence with a gap for the groups that it is true of.
type finding struct{ before, after string }

// Problems says in words what differs from a whole cluster at rest. With none, any one node may be restarted.
func (h Health) Problems() []string {
	var problems []string
	for _, node := range h.Nodes {
		switch {
		case node.Leaving:
			problems = append(problems, fmt.Sprintf("ledger %d is being removed", node.ID))
		case node.Error != "":
			problems = append(problems, fmt.Sprintf("ledger %d does not answer: %s", node.ID, node.Error))
		case h.leftBehind(node):
			problems = append(problems, fmt.Sprintf("ledger %d runs an earlier release than others, and cannot work with them: stop it, and start it on theirs", node.ID))
		case node.Disk != "":
			problems = append(problems, fmt.Sprintf("ledger %d has a disk that hangs, and leaves the lead to others: %s", node.ID, node.Disk))
		case node.Clock != "":
			problems = append(problems, fmt.Sprintf("ledger %d has a wrong clock, and leaves the lead to others until it is set: it is %s", node.ID, node.Clock))
		case node.BlobError != "":
			problems = append(problems, fmt.Sprintf("ledger %d cannot use the blob store: %s", node.ID, node.BlobError))
		case node.Stalled:
			problems = append(problems, fmt.Sprintf("ledger %d leaves the lead to others, since its large messages have not reached them: check its network, and the MTU", node.ID))
		case node.Slow != "":
			problems = append(problems, fmt.Sprintf("ledger %d is slow, and gives way if most others keep up: %s", node.ID, node.Slow))
		}
		problems = append(problems, node.Troubles...)
		for _, job := range node.Unreadable {
			if !slices.Contains(problems, job) {
				problems = append(problems, job)
			}
		}
	}
	if i := slices.IndexFunc(h.Nodes, func(n NodeHealth) bool { return n.UploadError != "" }); i >= 0 {
		problems = append(problems, "the blob store did not take the last upload: "+h.Nodes[i].UploadError)
	}
	problems = append(problems, h.placerProblems()...)
	problems = append(problems, h.witnessProblems()...)
	var order []finding
	groups := map[finding][]ident.Shard{}
	for _, group := range h.Layout.Groups {
		for _, f := range h.findings(group) {
			if groups[f] == nil {
				order = append(order, f)
			}
			groups[f] = append(groups[f], group.ID)
		}
	}
	for _, f := range order {
		problems = append(problems, f.before+groupNames(groups[f])+f.after)
	}
	// Copies wait for any ledger that is away, so beside another problem this would be no news.
	if i := slices.IndexFunc(h.Nodes, func(n NodeHealth) bool { return n.Copies != "" }); i >= 0 && len(problems) == 0 {
		problems = append(problems, fmt.Sprintf("ledger %d %s", h.Nodes[i].ID, h.Nodes[i].Copies))
	}
	return append(problems, h.zoneProblems()...)
}

func (h Health) findings(group Group) []finding {
	var found []finding
	switch r, halted := h.Halted(group.ID); {
	case group.Abandoned():
		return nil
	case halted:
		return []finding{{"there is no leader for ", ": the log " + r.Waiting}}
	case group.Creating:
		return []finding{{"creating ", " needs every member to be up"}}
	case h.Leader(group.ID) == 0:
		found = append(found, finding{before: "there is no leader for "})
	case !h.Settled(group):
		found = append(found, finding{"replicas of ", " are moving"})
	case !h.HasTakenUpWitness(group):
		found = append(found, finding{before: "the change of the witness has yet to reach "})
	}
	for _, node := range h.missing(group.ID) {
		if !slices.Contains(group.Members, node.ID) && !h.HasQuorum(group.ID) {
			found = append(found, finding{fmt.Sprintf("ledger %d is still needed by ", node.ID), ": start it at " + node.Addr + ", with an empty data folder if its disk is lost"})
		}
	}
	lead, _ := h.lead(group.ID)
	if lead.Unstored != "" {
		found = append(found, finding{"for ", ", " + lead.Unstored})
	} else if lead.Unchecked {
		found = append(found, finding{"the blob store's copy of the log of ", " is being checked"})
	}
	for _, node := range h.Nodes {
		switch r, held := h.Replica(node.ID, group.ID); {
		case held && !slices.Contains(group.Members, node.ID):
			found = append(found, finding{before: fmt.Sprintf("ledger %d is giving up ", node.ID)})
		case held && r.Waiting != "":
			found = append(found, finding{fmt.Sprintf("ledger %d is %s for ", node.ID, r.Role), ": " + r.Waiting})
		case held && !r.Cleared:
			found = append(found, finding{before: fmt.Sprintf("ledger %d is %s for ", node.ID, r.Role)})
		case held && slices.Contains(lead.Lagging, node.ID):
			found = append(found, finding{fmt.Sprintf("ledger %d is behind in ", node.ID), fmt.Sprintf(": it has not taken the latest entries from ledger %d", h.Leader(group.ID))})
		case !held && node.Error == "" && slices.Contains(group.Members, node.ID):
			found = append(found, finding{before: fmt.Sprintf("ledger %d has yet to open ", node.ID)})
		}
	}
	return found
}

// GroupName gives "the directory" or "shard 3".
func GroupName(group ident.Shard) string { return groupNames([]ident.Shard{group}) }

// groupNames gives "the directory and shards 1, 2" for groups in order.
func groupNames(groups []ident.Shard) string {
	var parts, numbers []string
	for _, group := range groups {
		if group == Directory {
			parts = append(parts, "the directory")
		} else {
			numbers = append(numbers, strconv.Itoa(int(group)))
		}
	}
	if len(numbers) == 1 {
		parts = append(parts, "shard "+numbers[0])
	} else if len(numbers) > 1 {
		parts = append(parts, "shards "+strings.Join(numbers, ", "))
	}
	return strings.Join(parts, " and ")
}
