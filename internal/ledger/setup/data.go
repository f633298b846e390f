package setup

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"capline/internal/ledger/replica"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const noteFormat = "capline-data/3"

// A note labels a data folder, and remembers where the node last knew its peers to be.
// Losing it costs nothing while any ledger in the config still answers.
type note struct {
	Format      string        `json:"format"`
	Node        layout.NodeID `json:"node"`
	Incarnation ident.Hash    `json:"incarnation"`
	Layout      layout.Layout `json:"layout"`
}

// GroupsDir is the part of the data folder that package replica owns.
func (c LedgerConfig) GroupsDir() string { return filepath.Join(c.Data, "groups") }

// CopiesDir is where the ledger keeps its copies of recent blobs.
func (c LedgerConfig) CopiesDir() string { return filepath.Join(c.Data, "copies") }

// ReleasesDir is where it notes the blobs whose copies have gone.
func (c LedgerConfig) ReleasesDir() string { return filepath.Join(c.Data, "released-copies") }

// UploadsDir is where the ledger keeps large results while their chunks arrive.
func (c LedgerConfig) UploadsDir() string { return filepath.Join(c.Data, "arriving-results") }

func (c LedgerConfig) notePath() string { return filepath.Join(c.Data, "node.json") }

func (c LedgerConfig) readNote() (n note, ok bool) {
	n, ok = readKept[note](c.notePath(), noteFormat)
	return n, ok && n.Layout.Validate() == nil
}

// CheckData refuses a data folder that belongs to another node, cluster or incarnation.
func (c LedgerConfig) CheckData() error {
	switch n, ok := c.readNote(); {
	case ok && (n.Incarnation != c.Incarnation || c.Resumes != nil && n.Layout.Version < c.Layout.Version):
		return fmt.Errorf("%s is from another cluster, or from before a restore: use the data folder that came with this config, or an empty one", c.Data)
	case ok && n.Node != c.Node:
		return fmt.Errorf("%s belongs to ledger %d, and this config is ledger %d's: use its own data folder, or an empty one", c.Data, n.Node, c.Node)
	}
	return nil
}

// LatestLayout returns the newer of the config's layout and the one that Remember kept.
func (c LedgerConfig) LatestLayout() layout.Layout {
	if n, ok := c.readNote(); ok && n.Incarnation == c.Incarnation {
		return c.Layout.Merge(n.Layout)
	}
	return c.Layout
}

// Remember keeps a layout in the data folder.
func (c LedgerConfig) Remember(l layout.Layout) error {
	return keep(c.notePath(), note{Format: noteFormat, Node: c.Node, Incarnation: c.Incarnation, Layout: l})
}

// Members lists who should hold a group, by number, in package replica's terms.
func Members(l layout.Layout, group ident.Shard) []replica.Member {
	var members []replica.Member
	for _, node := range l.Members(group) {
		members = append(members, replica.Member{Node: replica.NodeID(node.ID), Addr: node.Addr})
	}
	slices.SortFunc(members, func(a, b replica.Member) int { return cmp.Compare(a.Node, b.Node) })
	return members
}

// Leavers lists the ledgers that are being removed or replaced.
func Leavers(l layout.Layout) (leavers []replica.Member) {
	for _, node := range l.Nodes {
		if node.Leaving {
			leavers = append(leavers, replica.Member{Node: replica.NodeID(node.ID), Addr: node.Addr})
		}
	}
	return leavers
}
